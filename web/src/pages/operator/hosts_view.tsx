import type { JSX } from "preact";

import type { ErrorBody } from "../../library/api.js";
import { formatBytes, formatCount, formatShare } from "../shared/format.js";
import { useFragment } from "../shared/hooks.js";
import { usePagedList } from "../shared/paging.js";
import { FailureMessage } from "./action_button.js";

const LISTED_LOST_HOST_COUNT = 12;

interface AnsweringHost {
  host: string;
  is_draining: boolean;
  viewing_count: number;
  sickness?: string | null;
  load: { core_count: number; committed_core_count: number; slot_count: number; run_count: number };
  blocked_run_count?: number;
  store: {
    used_bytes: number;
    quota_bytes: number;
    library_reserved_bytes: number;
    library_limit_bytes: number;
    state: string;
  };
  films: unknown[];
}

type HostStatus = AnsweringHost | { host: string; error: ErrorBody };

function Gauge(props: { label: string; value: number; limit: number; text?: string }): JSX.Element {
  const { label, value, limit, text = `${Number(value.toFixed(1))} / ${limit}` } = props;
  return (
    <div class="gauge">
      <span class="muted">{label}</span>
      <div class="bar" style={{ "--value": formatShare(value, limit) }} />
      <span>{text}</span>
    </div>
  );
}

function HostLoad({ status }: { status: AnsweringHost }): JSX.Element {
  const { is_draining, viewing_count, sickness, load, blocked_run_count = 0, store, films } = status;
  const { library_reserved_bytes, library_limit_bytes } = store;
  const workingRunCount = Math.max(load.run_count - blocked_run_count, 0);
  return (
    <>
      <p class="muted">
        {is_draining && "Draining · "}
        {formatCount(viewing_count, "viewing")} · {formatCount(load.run_count, "run")}
        {blocked_run_count > 0 && `, ${blocked_run_count} waiting for source`} ·{" "}
        {formatCount(films.length, "active film")}
      </p>
      {sickness && <p class="error cause">{sickness}</p>}
      {store.state !== "ok" && <p class="error">The disk is {store.state}.</p>}
      {/* Runs beyond the encoders take time slices on them. */}
      <Gauge label="Encoders" value={Math.min(workingRunCount, load.slot_count)} limit={load.slot_count} />
      <Gauge label="Cores" value={load.committed_core_count} limit={load.core_count} />
      <Gauge label="Store" value={store.used_bytes} limit={store.quota_bytes} text={formatBytes(store.used_bytes)} />
      <Gauge
        label="Library"
        value={library_reserved_bytes}
        limit={library_limit_bytes}
        text={formatBytes(library_reserved_bytes)}
      />
    </>
  );
}

export function HostsView({ lostHosts }: { lostHosts: string[] }): JSX.Element {
  const list = usePagedList<{ hosts: HostStatus[]; total_count: number }>("/v1/hosts", "Search hosts", 2000);
  const isFirstPage = !useFragment().get("offset");
  const matchingLostHosts = lostHosts.filter((host) => host.includes(list.query));
  return (
    <>
      <div class="toolbar">
        <h2>
          {list.value && formatCount(list.value.total_count, list.query ? "matching host" : "host")}
          {matchingLostHosts.length > 0 && `, ${matchingLostHosts.length} lost`}
        </h2>
        {list.searchField}
      </div>
      <FailureMessage error={list.error} />
      <ul class="host-grid">
        {matchingLostHosts.slice(0, isFirstPage ? LISTED_LOST_HOST_COUNT : 0).map((host) => (
          <li key={host} class="panel host-card lost">
            <h3>{host}</h3>
            <p class="error cause">Lost: it left the fleet without being retired.</p>
          </li>
        ))}
        {list.value?.hosts.map((status) => (
          <li key={status.host} class="panel host-card">
            <h3>{status.host}</h3>
            {"error" in status ? <p class="error cause">{status.error.message}</p> : <HostLoad status={status} />}
          </li>
        ))}
      </ul>
      {list.pager}
    </>
  );
}
