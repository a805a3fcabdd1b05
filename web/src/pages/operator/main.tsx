import { render, type JSX } from "preact";
import { useEffect, useState } from "preact/hooks";

import { useFragment } from "../shared/hooks.js";
import { useResource } from "../shared/resource.js";
import { Shell } from "../shared/shell.js";
import { useClickGuard } from "./click_guard.js";
import { FilmPanel } from "./film_panel.js";
import { Legend } from "./film_timeline.js";
import type { Health } from "./health.js";
import { HealthHeading, HealthPanel } from "./health_panel.js";
import { HostsView } from "./hosts_view.js";
import { LibraryView } from "./library_view.js";
import { MembersView } from "./members_view.js";
import { OutageContext, useExpiringNotice } from "./outage.js";
import "./operator.css";

/** Each film panel polls its owner, so more are shown only on request. */
const FILM_BATCH_SIZE = 6;
const MAX_DATA_AGE_MS = 5000;
const VIEW_LABELS = { activity: "Active films", library: "Library", members: "Members", hosts: "Hosts" };

function ActivityView({ health }: { health: Health }): JSX.Element {
  const [filmLimit, setFilmLimit] = useState(FILM_BATCH_SIZE);
  // A film has two owners during a handover.
  const filmIds = [...new Set(health.active_films.map(({ film }) => film))];
  return (
    <>
      {filmIds.length > 0 ? <Legend /> : <p class="panel muted">No film is being watched or prepared.</p>}
      {filmIds.slice(0, filmLimit).map((filmId) => (
        <FilmPanel key={filmId} filmId={filmId} />
      ))}
      {filmIds.length > filmLimit && (
        <button onClick={() => setFilmLimit(filmLimit + FILM_BATCH_SIZE)}>Show more films</button>
      )}
    </>
  );
}

/** A host that hangs causes no error for a while, and neither does a tab that was hidden. */
function useOverdueState(receivedAt?: Date): boolean {
  const [overdueReply, setOverdueReply] = useState<Date>();
  useEffect(() => {
    const timer = setTimeout(() => setOverdueReply(receivedAt), MAX_DATA_AGE_MS);
    return () => clearTimeout(timer);
  }, [receivedAt]);
  return receivedAt !== undefined && overdueReply === receivedAt;
}

function Dashboard(): JSX.Element {
  const health = useResource<Health>("/v1/health", 1000);
  const isStale = useOverdueState(health.receivedAt) || health.error !== undefined;
  const ignoredClick = useExpiringNotice(useClickGuard());
  const view = useFragment().get("view") ?? "activity";
  return (
    <OutageContext.Provider value={isStale || Boolean(health.value?.counts.etcd_unavailable)}>
      <HealthHeading resource={health} isStale={isStale} />
      <div class={isStale ? "dashboard stale" : "dashboard"}>
        {health.value && <HealthPanel health={health.value} onChange={health.reload} />}
        <nav class="tabs" aria-label="Views">
          {Object.entries(VIEW_LABELS).map(([name, label]) => (
            <a key={name} href={`#view=${name}`} aria-current={name === view ? "page" : undefined}>
              {label}
            </a>
          ))}
        </nav>
        {view === "activity" && health.value && <ActivityView health={health.value} />}
        {view === "library" && <LibraryView />}
        {view === "members" && <MembersView />}
        {view === "hosts" && <HostsView lostHosts={health.value?.lost_hosts ?? []} />}
      </div>
      {ignoredClick && (
        <p class="panel error toast" role="alert">
          The list moved under the pointer, so that click did nothing.
        </p>
      )}
    </OutageContext.Provider>
  );
}

render(
  <Shell role="admin">
    <Dashboard />
  </Shell>,
  document.body,
);
