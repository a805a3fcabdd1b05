/** The reply to `GET /v1/health`, and the operator's words for it. */
import { formatBytes, formatCount } from "../shared/format.js";

export type Severity = "critical" | "warning" | "info" | "ok";

export interface Problem {
  kind: string;
  severity: Severity;
  host: string;
  film: string;
  title: string;
  cause: string;
  waiting_count: number;
  /** What this entry adds to the count of its kind. Release 0.3.0 omits it. */
  problem_count?: number;
}

export interface Health {
  counts: Partial<Record<string, number>>;
  problems: Problem[];
  active_films: { film: string; title: string }[];
  lost_hosts?: string[];
  /** The largest first. */
  survivable_failures?: string[];
}

export interface Summary {
  label: string;
  value: string;
  detail: string;
  severity: Severity;
}

export const PROBLEM_LABELS: Partial<Record<string, string>> = {
  etcd_unavailable: "etcd unavailable",
  site_silent: "Site silent",
  host_lost: "Host lost",
  host_unreachable: "Host unreachable",
  disk_failing: "Disk failing",
  disk_full: "Disk full",
  host_sick: "Host cannot encode",
  host_slow: "Host slow",
  host_unlabelled: "Host without a label",
  film_starved: "Swarm dead",
  film_incomplete: "Film incomplete",
  viewers_waiting: "Viewers waiting",
  host_defects: "Defects",
  film_failed: "Indexing failed",
  film_degraded: "Too few copies",
  film_not_kept: "Film not kept",
  preparation_stalled: "Preparation stalled",
  preparation_failed: "Preparation failed",
  link_shared: "Link shared",
  film_indexing: "Indexing",
};

/** Problems are listed worst first. */
function findSeverity(problems: Problem[]): Severity {
  return problems.at(0)?.severity ?? "ok";
}

export function summarizeFleet({ counts, problems }: Health): Omit<Summary, "label" | "detail"> {
  const kinds = new Set(problems.filter(({ severity }) => severity !== "info").map(({ kind }) => kind));
  const count = [...kinds].reduce((sum, kind) => sum + (kind === "etcd_unavailable" ? 1 : (counts[kind] ?? 0)), 0);
  return count > 0
    ? { value: formatCount(count, "problem"), severity: findSeverity(problems) }
    : { value: "The fleet is healthy", severity: "ok" };
}

const FAILURE_LABELS: Partial<Record<string, string>> = {
  site: "Any site",
  rack: "Any rack",
  two_hosts: "Any two hosts",
  host: "Any host",
};

/** The tile also shows while no film is kept, or the first one would move everything below it. */
function summarizeSurvival({ counts, survivable_failures: failures }: Health): Summary {
  const summary = { label: "Tolerance", severity: "ok" } as const;
  if (!failures || !(counts.kept_films || counts.degraded_films)) {
    return { ...summary, value: "No film", detail: "is kept, so none can be lost" };
  }
  const value = FAILURE_LABELS[failures.at(0) ?? ""];
  const detail = value ? "can be lost without losing a film" : "A film has a single copy";
  return { ...summary, value: value ?? "None", detail };
}

export function summarizeParts(health: Health): Summary[] {
  const { counts, problems } = health;
  const getCount = (name: string): number => counts[name] ?? 0;
  const formatNumber = (name: string): string => getCount(name).toLocaleString("en");
  /** `labels` names the counts that replace `normalDetail` unless they are 0. */
  const summarize = (label: string, value: string, normalDetail: string, labels: Record<string, string>): Summary => {
    const details = Object.keys(labels).flatMap((name) =>
      getCount(name) ? `${formatNumber(name)} ${labels[name]}` : [],
    );
    const severity = findSeverity(problems.filter(({ kind }) => kind in labels));
    return { label, value, detail: details.join(", ") || normalDetail, severity };
  };
  const etcdState = getCount("etcd_connected") > 0 ? "Connected" : "Not used";
  return [
    summarize("Hosts", `${formatNumber("up_hosts")} up`, "None lost", {
      host_lost: "lost",
      host_unreachable: "unreachable",
      host_sick: "cannot encode",
      host_slow: "slow",
      draining_hosts: "draining",
    }),
    summarize(
      "etcd",
      getCount("etcd_unavailable") > 0 ? "Unavailable" : etcdState,
      formatCount(getCount("films"), "film"),
      {
        etcd_unavailable: "cannot reach it",
      },
    ),
    summarize("Disks", formatBytes(getCount("store_used_bytes")), `of ${formatBytes(getCount("store_quota_bytes"))}`, {
      disk_failing: "failing",
      disk_full: "full",
    }),
    summarize(
      "Kept",
      formatCount(getCount("kept_films"), "film"),
      `${formatBytes(getCount("store_library_reserved_bytes"))} of ${formatBytes(getCount("store_library_limit_bytes"))}`,
      {
        film_incomplete: "incomplete",
        film_degraded: "degraded",
        film_not_kept: "not kept",
      },
    ),
    summarizeSurvival(health),
    {
      ...summarize("Viewers", formatNumber("viewers"), "None waiting", {
        waiting_viewers: "waiting over 4 s",
        link_shared: "on a shared link",
      }),
      severity: getCount("waiting_viewers") + getCount("link_shared") > 0 ? "warning" : "ok",
    },
    summarize("Films", `${formatNumber("active_films")} active`, "All ready", {
      film_starved: "starved",
      film_failed: "failed",
      film_indexing: "indexing",
      fetching_films: "fetching",
      preparations: "being prepared",
    }),
  ];
}
