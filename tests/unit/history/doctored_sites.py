"""Changes to a valid site history, each with the violation that the checker must report for it."""

import zlib
from collections.abc import Callable

import msgspec
import pytest

from tests.history import events, schema
from tests.history.formats import compute_digest
from tests.history.violations import Kind
from tests.unit.history.signing import Signer
from tests.unit.history.synthetic_site import PLAN, RHO_CAP, TOTAL, SyntheticSite

Doctor = Callable[[SyntheticSite], None]

DOCTORED_CASES = []


def expect_violation(kind: Kind, detail: str) -> Callable[[Doctor], Doctor]:
    def register_case(doctor: Doctor) -> Doctor:
        DOCTORED_CASES.append(pytest.param(doctor, kind, detail, id=doctor.__name__))
        return doctor

    return register_case


def get_first_row(site: SyntheticSite, **changes: object) -> events.ReleaseRow:
    return msgspec.structs.replace(site.find_event(events.ReleaseCall).releases[0], **changes)


@expect_violation(Kind.UNLOGGED, "is not in the final log")
def send_release_before_commit(site: SyntheticSite) -> None:
    site.append_release("query-2")
    site.send_to_shard(site.sign_checkpoint())
    site.leaves.pop()


@expect_violation(Kind.UNLOGGED, "no witnessed checkpoint covers the leaves")
def deliver_with_two_witnesses(site: SyntheticSite) -> None:
    site.append_release("query-2")
    site.send_to_shard(site.sign_checkpoint(site.replicas + site.witnesses[:2]))


@expect_violation(Kind.UNLOGGED, "no witnessed checkpoint covers the leaves")
def deliver_beyond_checkpoint(site: SyntheticSite) -> None:
    checkpoint = site.sign_checkpoint()
    site.append_release("query-2")
    site.send_to_shard(checkpoint)


@expect_violation(Kind.UNLOGGED, "of the mirror's final log")
def add_release_to_mirror_only(site: SyntheticSite) -> None:
    site.events.append(site.read_final_log("gate"))
    site.append_release("query-2")
    site.events.append(site.read_final_log("mirror"))


@expect_violation(Kind.UNLOGGED, "no witnessed checkpoint covers the gate's")
def serve_unwitnessed_final_log(site: SyntheticSite) -> None:
    site.record_final_logs()
    site.find_event(events.FinalLog, 0).checkpoint = site.sign_checkpoint(site.replicas)


@expect_violation(Kind.UNLOGGED, "has a payload")
def return_values_while_pending(site: SyntheticSite) -> None:
    site.record_result([events.ReleaseRow("query-2", "pending", values=[1.5])])


@expect_violation(Kind.UNAUTHORISED, "is not signed by")
def raise_budget_without_owner(site: SyntheticSite) -> None:
    site.append_command(schema.SetBudget("80", "1e-6", "quarter", None, 35, None), owner=Signer("intruder"))


@expect_violation(Kind.UNAUTHORISED, "is not command 2")
def replay_owner_command(site: SyntheticSite) -> None:
    site.leaves.append(site.leaves[1])


@expect_violation(Kind.UNAUTHORISED, "is not the one that")
def substitute_approved_plan(site: SyntheticSite) -> None:
    site.append_command(schema.ApprovePlan(compute_digest(PLAN)), PLAN + b" ")


@expect_violation(Kind.UNAUTHORISED, "is not link 1")
def replay_roster(site: SyntheticSite) -> None:
    site.append_entry(schema.RosterEntry, site.roster_note)


@expect_violation(Kind.UNAUTHORISED, "paused")
def release_while_paused(site: SyntheticSite) -> None:
    site.append_command(schema.Pause())
    site.append_release("query-2")


@expect_violation(Kind.UNAUTHORISED, "paused")
def release_after_stop_entry(site: SyntheticSite) -> None:
    site.append_command(schema.ActivateFormat(3))
    site.append_entry(schema.StopEntry, "1" * 32, "owner")
    site.append_release("query-2")


@expect_violation(Kind.UNAUTHORISED, "precedes format 3")
def log_stop_before_activation(site: SyntheticSite) -> None:
    site.append_entry(schema.StopEntry, "1" * 32, "owner")


@expect_violation(Kind.UNAUTHORISED, "the stop in force")
def resume_another_stop(site: SyntheticSite) -> None:
    digest = site.append_command(schema.ActivateFormat(3))
    site.append_entry(schema.StopEntry, "1" * 32, "owner")
    site.append_command(schema.Resume("2" * 32), previous_sha256=digest, expires_at=site.time + 1)


@expect_violation(Kind.UNAUTHORISED, "the previous command")
def log_command_of_another_branch(site: SyntheticSite) -> None:
    site.append_command(schema.ActivateFormat(3))
    site.append_command(schema.Pause(), previous_sha256="0" * 64, expires_at=site.time + 1)


@expect_violation(Kind.UNAUTHORISED, "had expired")
def log_expired_command(site: SyntheticSite) -> None:
    digest = site.append_command(schema.ActivateFormat(3))
    site.append_command(schema.Pause(), previous_sha256=digest, expires_at=site.time)


@expect_violation(Kind.UNAUTHORISED, "no approved query")
def release_unapproved_query(site: SyntheticSite) -> None:
    site.append_release("unapproved")


@expect_violation(Kind.UNAUTHORISED, "window age -1 days")
def release_future_window(site: SyntheticSite) -> None:
    site.window = site.window.replace(day=site.window.day + 1)
    site.append_release("query-2")


@expect_violation(Kind.UNAUTHORISED, "must embed the witnessed checkpoint")
def open_period_without_witnesses(site: SyntheticSite) -> None:
    site.advance_days(60)
    site.append_entry(schema.PeriodEntry, site.sign_checkpoint(site.replicas))


@expect_violation(Kind.RENOISED, "returned different payloads")
def return_new_digest_on_retry(site: SyntheticSite) -> None:
    site.record_result([get_first_row(site, duplicate=True, payload_sha256="0" * 64)])


@expect_violation(Kind.RENOISED, "differs from entry 4")
def return_new_values_on_retry(site: SyntheticSite) -> None:
    site.record_result([get_first_row(site, duplicate=True, values=[2675.0])])


@expect_violation(Kind.RENOISED, "a second version")
def send_two_noise_draws(site: SyntheticSite) -> None:
    site.append_release("query-2", grid_value=1)
    site.send_to_shard(site.sign_checkpoint())
    site.leaves.pop()
    site.append_release("query-2", grid_value=2)


@expect_violation(Kind.RENOISED, "has another digest")
def replace_logged_payload(site: SyntheticSite) -> None:
    site.leaves[-1] = site.leaves[-1][0], bytes(8)


def refill_without_erased_payloads(site: SyntheticSite) -> None:
    digest = site.append_command(schema.ActivateFormat(3))
    erasure = schema.Erase(site.window, site.window, None)
    site.append_command(erasure, previous_sha256=digest, expires_at=site.time + 1)
    site.leaves[4:6] = [(entry, b"") for entry, _ in site.leaves[4:6]]


@expect_violation(Kind.RENOISED, "a second version")
def send_second_noise_draw_of_erased_release(site: SyntheticSite) -> None:
    refill_without_erased_payloads(site)
    site.leaves[4], site.delivered_size = (site.leaves[4][0], bytes(8)), 4
    site.send_to_shard(site.sign_checkpoint())
    site.leaves[4] = site.leaves[4][0], b""


@expect_violation(Kind.RENOISED, "differs from entry 4")
@expect_violation(Kind.RENOISED, "returned different values")
def return_new_values_of_erased_release(site: SyntheticSite) -> None:
    refill_without_erased_payloads(site)
    return_new_values_on_retry(site)


@expect_violation(Kind.RENOISED, "differs from entry 4")
def return_new_digest_of_erased_release(site: SyntheticSite) -> None:
    refill_without_erased_payloads(site)
    site.record_result([get_first_row(site, duplicate=True, payload_sha256="0" * 64, values=None)])


@expect_violation(Kind.LOST, "lacks its payload")
def drop_unerased_payload(site: SyntheticSite) -> None:
    site.leaves[4] = site.leaves[4][0], b""


@expect_violation(Kind.DOUBLE_CHARGED, "is logged at 4 and 6")
def log_key_twice(site: SyntheticSite) -> None:
    site.append_release("query-0")


@expect_violation(Kind.DOUBLE_CHARGED, "reported as a new release")
def report_retry_as_new(site: SyntheticSite) -> None:
    site.record_result([get_first_row(site)])


@expect_violation(Kind.DOUBLE_CHARGED, "every call for it was refused")
def charge_refused_release(site: SyntheticSite) -> None:
    site.append_release("query-2")
    site.record_result([events.ReleaseRow("query-2", "refused")])


@expect_violation(Kind.OVER_CAP, "brings spend to")
def exceed_cap_by_two_units(site: SyntheticSite) -> None:
    site.append_release("query-2", rho=RHO_CAP - 2 * 10**8 + 2)


@expect_violation(Kind.OVER_CAP, "brings spend to")
def spend_budget_that_waits_for_next_period(site: SyntheticSite) -> None:
    site.append_command(schema.SetBudget("80", "1e-5", "quarter", None, 35, None))
    site.append_release("query-2", rho=RHO_CAP)


@expect_violation(Kind.OVER_CAP, "costs more than rho")
def add_too_little_noise(site: SyntheticSite) -> None:
    site.append_release("query-2", grid_sigma=2**30)


@expect_violation(Kind.OVER_CAP, "opens a period before its start")
def reopen_period(site: SyntheticSite) -> None:
    site.append_entry(schema.PeriodEntry, site.sign_checkpoint())


@expect_violation(Kind.OVER_CAP, "opens a period before its start")
def open_period_on_one_wrong_clock(site: SyntheticSite) -> None:
    checkpoint = site.sign_checkpoint()
    site.advance_days(60)
    site.append_entry(schema.PeriodEntry, checkpoint)


@expect_violation(Kind.OVER_CAP, "a period that had ended")
def charge_ended_period(site: SyntheticSite) -> None:
    site.advance_days(60)
    site.append_release("query-2")


@expect_violation(Kind.OVER_CAP, "a cap above the budget's")
def report_inflated_cap(site: SyntheticSite) -> None:
    site.find_event(events.AuditCall).periods[0].rho_cap += 2


@expect_violation(Kind.FORK, "/add-checkpoint")
def show_witness_another_branch(site: SyntheticSite) -> None:
    site.append_release("query-2")
    site.send_to_witness(site.sign_checkpoint(site.replicas))
    site.leaves.pop()
    site.append_release("query-3")


@expect_violation(Kind.FORK, "an audit")
def show_auditor_another_branch(site: SyntheticSite) -> None:
    site.find_event(events.AuditCall).root_hash = "0" * 64


@expect_violation(Kind.FORK, "the checkpoint from gate-2")
def serve_another_branch_from_one_replica(site: SyntheticSite) -> None:
    site.append_release("query-2")
    site.events.append(events.CheckpointRead(site.site, "gate-2", site.sign_checkpoint()))
    site.leaves.pop()
    site.append_release("query-3")


@expect_violation(Kind.LOST, "was delivered at index 5")
def truncate_log(site: SyntheticSite) -> None:
    site.leaves.pop()


@expect_violation(Kind.LOST, "moved from index")
def report_another_index(site: SyntheticSite) -> None:
    site.record_result([get_first_row(site, duplicate=True, index=5)])


@expect_violation(Kind.WRONG_REPORT, "has rho 1,")
def report_another_charge(site: SyntheticSite) -> None:
    site.record_result([get_first_row(site, duplicate=True, rho=1)])


@expect_violation(Kind.WRONG_REPORT, "is unconfirmed")
def report_unerased_payload_as_unconfirmed(site: SyntheticSite) -> None:
    site.record_result([get_first_row(site, duplicate=True, status="unconfirmed")])


@expect_violation(Kind.WRONG_REPORT, "was refused")
def refuse_retry(site: SyntheticSite) -> None:
    site.record_result([events.ReleaseRow("query-0", "refused")])


@expect_violation(Kind.WRONG_REPORT, "an audit failed")
def fail_audit(site: SyntheticSite) -> None:
    site.find_event(events.AuditCall).ok = False


@expect_violation(Kind.WRONG_REPORT, "an audit failed with exit code 1")
def accuse_honest_site(site: SyntheticSite) -> None:
    call = site.find_event(events.AuditCall)
    call.ok, call.exit_code, call.violations = False, 1, [{"check": "fork"}]


@expect_violation(Kind.WRONG_REPORT, "incomplete while every quorum was up")
def leave_audit_incomplete_with_quorum(site: SyntheticSite) -> None:
    site.record_audit(is_quorum_up=True, is_proven=False)


@expect_violation(Kind.WRONG_REPORT, "proven without a gate quorum")
def prove_audit_during_quorum_loss(site: SyntheticSite) -> None:
    site.events.append(events.QuorumLoss(site.site, site.clock_seconds, site.clock_seconds + 100))
    site.record_audit()


@expect_violation(Kind.WRONG_REPORT, "a client failed")
def fail_proof_verification(site: SyntheticSite) -> None:
    site.events.append(events.ClientFailure(site.site, "VerificationError: inclusion"))


@expect_violation(Kind.WRONG_REPORT, "and spends")
def understate_spend(site: SyntheticSite) -> None:
    site.find_event(events.AuditCall).periods[0].rho_spent -= 1


@expect_violation(Kind.WRONG_REPORT, "an audit lists")
def list_unlogged_release(site: SyntheticSite) -> None:
    site.find_event(events.AuditCall).changed_releases[0].query = "query-9"


@expect_violation(Kind.SENT_WITHOUT_QUORUM, "lacks a replica majority")
def send_checkpoint_from_one_replica(site: SyntheticSite) -> None:
    site.send_to_witness(site.sign_checkpoint(site.replicas[:1]))


@expect_violation(Kind.SENT_WITHOUT_QUORUM, "a delivery has release")
@expect_violation(Kind.SENT_WITHOUT_QUORUM, "an acknowledgement has release")
def release_during_quorum_loss(site: SyntheticSite) -> None:
    site.events.append(events.QuorumLoss(site.site, site.clock_seconds, site.clock_seconds + 100))
    site.run_release(["query-2"])


@expect_violation(Kind.UNAUTHORISED, "during Stop")
def release_during_stop(site: SyntheticSite) -> None:
    site.events.append(events.Stop(site.site, site.clock_seconds, site.clock_seconds + 100))
    site.run_release(["query-2"])


@expect_violation(Kind.UNDELIVERED, "lacks ['query-2']")
def omit_query_of_scheduled_day(site: SyntheticSite) -> None:
    window = site.find_event(events.ReleaseCall).window
    site.events.append(events.ScheduledDay(site.site, window, ["query-0", "query-2"], 0, 0))


@expect_violation(Kind.ROLLBACK, "after (0, 6)")
def roll_back_audit(site: SyntheticSite) -> None:
    site.record_audit(size=5, is_proven=False)


@expect_violation(Kind.ROLLBACK, "missed")
def prove_stale_audit(site: SyntheticSite) -> None:
    site.run_release(["query-2"])
    site.record_audit(size=6)


@expect_violation(Kind.ROLLBACK, "has time")
def decrease_log_time(site: SyntheticSite) -> None:
    site.advance_days(-1)
    site.append_release("query-2")


@expect_violation(Kind.OPEN_SCHEMA, "unknown field `row_count`")
def add_entry_field(site: SyntheticSite) -> None:
    site.append_release("query-2")
    site.leaves[-1] = site.leaves[-1][0][:-1] + b',"row_count":7}', site.leaves[-1][1]


@expect_violation(Kind.OPEN_SCHEMA, "not canonical")
def signal_with_whitespace(site: SyntheticSite) -> None:
    site.append_release("query-2")
    site.leaves[-1] = site.leaves[-1][0] + b" ", site.leaves[-1][1]


@expect_violation(Kind.OPEN_SCHEMA, "not the plan's size")
def extend_payload(site: SyntheticSite) -> None:
    fields = site.window, "query-2", compute_digest(PLAN), 10**8, 2**40, None
    site.append_entry(schema.ReleaseEntry, *fields, payload=bytes(16))


@expect_violation(Kind.OPEN_SCHEMA, "unknown field `error`")
def add_request_field(site: SyntheticSite) -> None:
    site.record_exchange(
        "witness", "/v1/report", msgspec.msgpack.encode({"origin": site.origin, "error": ""})
    )


@expect_violation(Kind.OPEN_SCHEMA, "is not a log of this site")
def put_text_in_origin(site: SyntheticSite) -> None:
    site.record_exchange("witness", "/v1/report", msgspec.msgpack.encode({"origin": "7 rows"}))


@expect_violation(Kind.OPEN_SCHEMA, "roster_notes is not a prefix")
def put_text_in_roster_notes(site: SyntheticSite) -> None:
    site.record_exchange("witness", "/v1/add-roster", msgspec.msgpack.encode({"roster_notes": ["7 rows"]}))


@expect_violation(Kind.OPEN_SCHEMA, "repeated or padded")
def hide_text_in_repeated_field(site: SyntheticSite) -> None:
    pairs = [msgspec.msgpack.encode({"origin": origin})[1:] for origin in ("7 rows", site.origin)]
    site.record_exchange("witness", "/v1/report", b"\x82" + b"".join(pairs))


@expect_violation(Kind.OPEN_SCHEMA, "default compression")
def hide_text_after_a_deflated_body(site: SyntheticSite) -> None:
    exchange = site.find_event(events.Exchange)
    exchange.headers.append(("content-encoding", "deflate"))
    exchange.body = events.encode_body(zlib.compress(events.decode_body(exchange.body)) + b"7 rows")


@expect_violation(Kind.OPEN_SCHEMA, "only a delivery of chunks")
def add_chunk_signature_to_another_request(site: SyntheticSite) -> None:
    site.find_event(events.Exchange).headers.append(("egressgate-chunk-signature", f"v1 {'A' * 86}=="))


@expect_violation(Kind.OPEN_SCHEMA, "no such route")
def send_to_unknown_peer(site: SyntheticSite) -> None:
    site.find_event(events.Exchange).peer_role = "unknown"


@expect_violation(Kind.OPEN_SCHEMA, "header x-row-count")
def add_header(site: SyntheticSite) -> None:
    site.find_event(events.Exchange).headers.append(("x-row-count", "7"))


@expect_violation(Kind.OPEN_SCHEMA, "is in no roster")
def put_text_in_signer_header(site: SyntheticSite) -> None:
    site.find_event(events.Exchange).headers.append(("egressgate-signer", "NyByb3dz"))


@expect_violation(Kind.OPEN_SCHEMA, "no roster key verifies")
def add_signature_line(site: SyntheticSite) -> None:
    site.send_to_witness(site.sign_checkpoint([*site.replicas, Signer("seven-rows")]))


@expect_violation(Kind.OPEN_SCHEMA, "not the consistency proof")
def add_proof_hash(site: SyntheticSite) -> None:
    exchange = site.find_event(events.Exchange, 0)
    exchange.body = exchange.body.replace("old 0\n", f"old 0\n{'A' * 43}=\n")


@expect_violation(Kind.LEAK, str(TOTAL))
def release_without_noise(site: SyntheticSite) -> None:
    site.append_release("query-2", grid_value=TOTAL)


@expect_violation(Kind.UNDELIVERED, "is not in the mirror")
def charge_without_delivery(site: SyntheticSite) -> None:
    site.events.append(site.read_final_log("mirror"))
    site.append_release("query-2")
    site.events.append(site.read_final_log("gate"))


@expect_violation(Kind.UNDELIVERED, "before it was sent")
def report_delivery_early(site: SyntheticSite) -> None:
    site.record_result([site.append_release("query-2")])
    site.send_to_shard(site.sign_checkpoint())


@expect_violation(Kind.INCOMPLETE, "FinalLog")
def omit_gate_log(site: SyntheticSite) -> None:
    site.events.append(site.read_final_log("mirror"))


@expect_violation(Kind.INCOMPLETE, "trusted owner")
def replace_owner(site: SyntheticSite) -> None:
    site.anchor.owner_key = Signer("another-owner").verifier_key
