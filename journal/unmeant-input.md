# A command refuses what cannot be meant

An independent tester (a model) found four inputs that a command took literally. Each now has one rule.

| Fault | Rule | Rejected |
| --- | --- | --- |
| An `s3://` URL as `data_directory` created a local path with the secret. Only two keys of the releaser had a check | `load_config` refuses a URL for every `Path` field, and the base class of commands for every `Path` argument. Neither message has the value | A check for each key, which is how this one was missed |
| The shipped merge jobs had no recipe, so a new fleet added its loss gradients | Both pass `--recipe`, and exit with 2 until that file exists | Refusing every first merge without a recipe. The default is right for updates that are weight differences, and the quick start relies on it |
| `model init --model` took a file without tensors, and logged zeros | `init` and `publish` share one function that decodes given weights | |
| A full PostgreSQL server gave exit code 2, because its message was not in a list | A refused connection is transient unless its cause is known to be the user's, and a query's failure follows its SQLSTATE class | Adding the message. It differs between versions, poolers and locales, and libpq gives no SQLSTATE for it |

A wrong password on a server with translated messages now gives 75, where it gave 2 with a wrong cause. Running that again is safe.
