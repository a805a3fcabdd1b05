import type { JSX } from "preact";

import type { ErrorBody } from "../../library/api.js";
import { formatCount, formatShare } from "../shared/format.js";

export interface HostStatus {
  host: string;
  is_draining?: boolean;
  /** Replaces the members below if the host did not answer. */
  error?: ErrorBody;
  viewing_count?: number;
  load?: { core_count: number; committed_core_count: number; slot_count: number; run_count: number };
  films?: { film: string; playhead_count: number }[];
}

function Gauge({ label, value, limit }: { label: string; value: number; limit: number }): JSX.Element {
  return (
    <div class="gauge">
      <span class="muted">{label}</span>
      <div class={value >= limit ? "bar full" : "bar"} style={{ "--value": formatShare(value, limit) }} />
      <span>
        {Number(value.toFixed(1))} / {limit}
      </span>
    </div>
  );
}

export function HostCard({ status }: { status: HostStatus }): JSX.Element {
  const { host, is_draining, error, load, viewing_count = 0, films = [] } = status;
  return (
    <li class="panel host-card">
      <h3>
        {host} {is_draining && <span class="muted">draining</span>}
      </h3>
      {error && <p class="error">Unreachable: {error.message}</p>}
      {load && (
        <>
          <p class="muted">
            {formatCount(viewing_count, "viewing")} · owns {formatCount(films.length, "film")}
          </p>
          <Gauge label="Encoders" value={load.run_count} limit={load.slot_count} />
          <Gauge label="Cores" value={load.committed_core_count} limit={load.core_count} />
        </>
      )}
    </li>
  );
}
