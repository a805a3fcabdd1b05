import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";

import type { PlayheadError, WaitStatus } from "../../library/index.js";
import { formatCount } from "../shared/format.js";
import type { Playback } from "./shortcuts.js";

/** Most waits are shorter, and cause no request. */
const POLL_INTERVAL_MS = 2000;

/** After these refusals the host is answering and the work continues, so the status says more. */
const PROGRESS_CODES = ["stale_generation", "not_planned", "hold_timeout", "encoder_failed"];

const REASON_TEXTS: Partial<Record<string, string>> = {
  queued: "Waiting for a free encoder…",
  encoding: "Encoding this part of the film…",
  swarm_unavailable: "Nobody is sharing this part of the film right now. It will play as soon as someone does.",
  over_capacity: "The servers are full. The film will play as soon as there is room.",
  disk_full: "The server has run out of disk space. Still trying…",
};

export function describeWait(refusal?: PlayheadError, status?: WaitStatus): string {
  if (refusal && !PROGRESS_CODES.includes(refusal.code)) {
    return REASON_TEXTS[refusal.code] ?? (navigator.onLine ? "Reconnecting to the server…" : "You are offline.");
  }
  if (status?.reason === "downloading" && status.peer_count > 0) {
    const speed = (status.throughput_ratio ?? 1) < 1 ? ", more slowly than it plays" : "";
    return `Downloading this part of the film from ${formatCount(status.peer_count, "peer")}${speed}…`;
  }
  return REASON_TEXTS[status?.reason ?? ""] ?? "Fetching this part of the film…";
}

/** Says why the viewer waits. Render it only in the state `waiting`, because it polls the proxy. */
export function WaitReason({ playback: { player, status } }: { playback: Playback }): JSX.Element {
  const [waitStatus, setWaitStatus] = useState<WaitStatus>();
  useEffect(() => {
    const timer = setInterval(() => void player.fetchWaitStatus().then(setWaitStatus), POLL_INTERVAL_MS);
    return () => clearInterval(timer);
  }, [player]);
  return <div class="wait-reason">{describeWait(status.refusal, waitStatus)}</div>;
}
