# Auditors asked a standard witness of the model log at a wrong URL

**Found by** an independent tester (a model).

**Symptom.** Under a public URL, every audit and `model pull` exited with 75 if the model log's quorum needed a standard witness whose key
name starts with the vendor's name.

**Cause.** The auditor rewrote the URL of every witness with that prefix to a path under the public URL. The balancer routes only the nodes
of the vendor's layout.

**Fix.** `get_model_witness_url` rewrites only a witness that is not standard and has a layout's node name, `witness-N`.

**Test.** `tests/unit/audit/test_model_witness_urls.py`.

**Cost.** None.
