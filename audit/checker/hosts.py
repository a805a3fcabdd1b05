"""P5, and the health of the host processes."""

from collections.abc import Iterator

from audit.checker.history import History, Violation


def check_budget(history: History) -> Iterator[Violation]:
    budgets = {record["host"]: record["encoder_budget"] for record in history.list_records("host")}
    for sample in history.list_records("sample"):
        if len(sample["workers"]) > budgets[sample["host"]]:
            yield Violation("over_budget", sample)


def check_processes(history: History) -> Iterator[Violation]:
    for record in history.list_records("crash", "task_failed", "request_failed", "malformed_log_line"):
        yield Violation("host_failed", record)
    finished_hosts = {record.get("host") for record in history.list_records("finished")}
    recorded_hosts = {record["host"] for record in history.list_records("host", "request")}
    for host in (recorded_hosts | {None}) - finished_hosts:
        yield Violation("record_incomplete", {"host": host or "the client"})
