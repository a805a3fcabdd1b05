import { CircleAlert, CircleCheck, ClockAlert } from "lucide-preact";
import type { JSX } from "preact";
import { useState } from "preact/hooks";

import { formatCount } from "../shared/format.js";
import type { Resource } from "../shared/resource.js";
import { ActionButton, describeFailure } from "./action_button.js";
import { PROBLEM_LABELS, summarizeFleet, summarizeParts, type Health, type Problem } from "./health.js";
import { removeFilm } from "./removal.js";

const COLLAPSED_PROBLEM_COUNT = 6;

function ProblemRow({ problem, onChange }: { problem: Problem; onChange: () => void }): JSX.Element {
  const { kind, severity, host, film, title, cause, waiting_count } = problem;
  return (
    <li class={`row ${severity}`}>
      <span class="badge">{PROBLEM_LABELS[kind] ?? kind}</span>
      <div>
        {film ? (
          <a href={`#view=library&film=${film}`} dir="auto">
            {title || film}
          </a>
        ) : (
          <strong>{kind === "etcd_unavailable" ? "Films cannot be added, and hosts cannot join" : host}</strong>
        )}
        <p class={kind === "etcd_unavailable" ? "muted" : "muted cause"}>
          {waiting_count > 0 && `${formatCount(waiting_count, "viewer")} waiting: `}
          {cause}
        </p>
      </div>
      {kind === "host_lost" && (
        <ActionButton
          label="Forget"
          callApi={async (fleet) =>
            confirm(`Forget the lost host ${host}?`) &&
            fleet.callApi(`/v1/hosts/${encodeURIComponent(host)}`, { method: "DELETE" }).then(onChange)
          }
        />
      )}
      {kind === "film_failed" && (
        <ActionButton label="Remove" callApi={(fleet) => removeFilm(fleet, film, title).then(onChange)} />
      )}
      {kind === "link_shared" && (
        <a class="button" href="#view=members">
          Members
        </a>
      )}
    </li>
  );
}

function ProblemList({
  health: { counts, problems },
  onChange,
}: {
  health: Health;
  onChange: () => void;
}): JSX.Element {
  const [isExpanded, setExpanded] = useState(false);
  const shown = isExpanded ? problems : problems.slice(0, COLLAPSED_PROBLEM_COUNT);
  const listOmissions = (kind: string): string[] => {
    const listed = problems.filter((problem) => problem.kind === kind);
    const count = listed.reduce((rest, problem) => rest - (problem.problem_count ?? 1), counts[kind] ?? 0);
    return count > 0 && kind !== "etcd_unavailable" ? [`${PROBLEM_LABELS[kind] ?? kind}: ${count} more`] : [];
  };
  return (
    <ul class="panel rows" aria-label="Problems">
      {shown.map((problem, index) => (
        <ProblemRow
          key={problem.kind + problem.host + problem.film + (problem.kind === "link_shared" ? String(index) : "")}
          problem={problem}
          onChange={onChange}
        />
      ))}
      {shown.length < problems.length ? (
        <li>
          <button class="quiet" onClick={() => setExpanded(true)}>
            Show more problems
          </button>
        </li>
      ) : (
        Object.keys(PROBLEM_LABELS)
          .flatMap(listOmissions)
          .map((text) => (
            <li key={text} class="muted">
              {text}
            </li>
          ))
      )}
    </ul>
  );
}

export function HealthHeading({ resource, isStale }: { resource: Resource<Health>; isStale: boolean }): JSX.Element {
  const { value, receivedAt, error } = resource;
  const time = receivedAt?.toLocaleTimeString();
  if (isStale || !value) {
    return (
      <div class={error ? "toolbar critical" : "toolbar muted"} role={error ? "alert" : "status"}>
        <h1 class="verdict">
          <ClockAlert size={26} /> {error ? describeFailure(error) : "Asking the hosts…"}
        </h1>
        {time && <p class="muted">The data below is old: it is from {time}.</p>}
      </div>
    );
  }
  const { severity, value: verdict } = summarizeFleet(value);
  return (
    <div class={`toolbar ${severity}`}>
      <h1 class="verdict" role="status">
        {severity === "ok" ? <CircleCheck size={26} /> : <CircleAlert size={26} />} {verdict}
      </h1>
      <p class="muted">Updated {time}</p>
    </div>
  );
}

export function HealthPanel({ health, onChange }: { health: Health; onChange: () => void }): JSX.Element {
  return (
    <>
      <ul class="summaries">
        {summarizeParts(health).map(({ label, value, detail, severity }) => (
          <li key={label} class={`panel ${severity}`} aria-label={label}>
            <span class="muted">{label}</span>
            <strong>{value}</strong>
            <span class="detail">{detail}</span>
          </li>
        ))}
      </ul>
      {health.problems.length > 0 && <ProblemList health={health} onChange={onChange} />}
    </>
  );
}
