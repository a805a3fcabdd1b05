import type { JSX } from "preact";
import { useRef } from "preact/hooks";

import { getFilmPath, type FleetClient } from "../../library/fleet_client.js";
import { formatShare } from "../shared/format.js";
import { useAction, useResource } from "../shared/resource.js";
import { ActionFailure, isRepeatedClick } from "./action_button.js";
import { describeSource, getSourceSeverity, type FilmRecord } from "./film_record.js";
import { removeFilm } from "./removal.js";

/** Each request asks the replica hosts of the film's segments. */
const PROGRESS_POLL_INTERVAL_MS = 2500;
const PREPARED_POLL_INTERVAL_MS = 15_000;

interface Progress {
  saved_count: number;
  total_count: number;
}

export function ProgressBar({ label, value, limit }: { label: string; value: number; limit: number }): JSX.Element {
  const style = { "--value": formatShare(value, limit) };
  return (
    <div class="bar" role="progressbar" aria-label={label} aria-valuenow={value} aria-valuemax={limit} style={style} />
  );
}

function SourceLine({ film: { source } }: { film: FilmRecord }): JSX.Element {
  if (!source) {
    return <p class="fact info">Source not known: its owner does not answer</p>;
  }
  const { state, size_bytes, stored_bytes, reason } = source;
  return (
    <div class={getSourceSeverity(source)}>
      <p class="fact">{describeSource(source)}</p>
      {["fetching", "incomplete"].includes(state) && size_bytes > 0 && (
        <ProgressBar label="Stored source" value={stored_bytes} limit={size_bytes} />
      )}
      {reason && <p class="muted cause">{reason}</p>}
    </div>
  );
}

function PreparationProgress({ filmId, renditions }: { filmId: string; renditions: string }): JSX.Element {
  const path = `${getFilmPath(filmId)}/prepare`;
  const { value } = useResource<Progress>(path, PROGRESS_POLL_INTERVAL_MS);
  return (
    <div class="info">
      <p class="fact">
        Preparing {renditions}
        {value && ` · ${value.saved_count} of ${value.total_count}`}
      </p>
      <ProgressBar label="Preparation" value={value?.saved_count ?? 0} limit={value?.total_count ?? 1} />
    </div>
  );
}

/** Prepared segments can be evicted, so they are counted. */
function PreparedLine({ filmId, renditions }: { filmId: string; renditions: string[] }): JSX.Element {
  const path = `${getFilmPath(filmId)}/prepare?renditions=${renditions.join()}`;
  const { value } = useResource<Progress>(path, PREPARED_POLL_INTERVAL_MS);
  if (value && value.saved_count === value.total_count) {
    return <p class="fact ok">Prepared · {renditions.join(", ")}</p>;
  }
  return (
    <p class={value ? "fact warning" : "fact info"}>
      Pinned · {renditions.join(", ")}
      {value && ` · only ${value.saved_count} of ${value.total_count} segments saved`}
    </p>
  );
}

function PreparationLine({ film }: { film: FilmRecord }): JSX.Element | null {
  const { film_id, preparation, prepared_renditions = [] } = film;
  if (preparation?.failure) {
    return (
      <div class="warning">
        <p class="fact">Preparation failed</p>
        <p class="muted cause">{preparation.failure.message}</p>
      </div>
    );
  }
  if (preparation) {
    return <PreparationProgress filmId={film_id} renditions={preparation.renditions.join(", ") || "every rendition"} />;
  }
  return prepared_renditions.length > 0 ? <PreparedLine filmId={film_id} renditions={prepared_renditions} /> : null;
}

/** The state of the film's source and of its preparation. */
export function FilmFacts({ film }: { film: FilmRecord }): JSX.Element {
  return (
    <div class="facts">
      {film.state === "ready" && <SourceLine film={film} />}
      {film.state === "ready" && <PreparationLine film={film} />}
    </div>
  );
}

interface FilmActionsProps {
  film: FilmRecord;
  /** What "Prepare" encodes; empty for every rendition. */
  renditions?: string[];
  onChange: () => void;
  /** Set on the film's own panel, which has room for every action. */
  onRemoved?: () => void;
}

export function FilmActions({ film, renditions = [], onChange, onRemoved }: FilmActionsProps): JSX.Element {
  const { isRunning, error, run } = useAction();
  const { film_id, title, source, preparation } = film;
  const path = getFilmPath(film_id);
  const cancelPreparation = (fleet: FleetClient): Promise<unknown> =>
    fleet.callApi(`${path}/prepare`, { method: "DELETE" });
  const posterInput = useRef<HTMLInputElement>(null);
  const replacePoster = ({ currentTarget: input }: { currentTarget: HTMLInputElement }): void => {
    const body = input.files?.[0];
    input.value = "";
    if (body) {
      run((fleet) => fleet.callApi(`${path}/poster`, { method: "PUT", body }).finally(onChange));
    }
  };
  // The rows of a list may move just before a tap.
  const confirmInList = (question: string): boolean => onRemoved !== undefined || confirm(question);
  const actions: Record<string, (fleet: FleetClient) => Promise<unknown>> = {};
  if (film.state === "ready" && source?.state === "not_kept" && !source.is_at_risk) {
    actions.Keep = async (fleet) =>
      confirmInList(`Keep “${title}”?`) && fleet.callApi(`${path}/keep`, { method: "PUT" });
  } else if (film.state === "ready" && source && !film.is_upload) {
    actions.Release = async (fleet) =>
      confirm(`Release “${title}”? Its source moves to the trash. Once it leaves that, the film needs its swarm.`) &&
      fleet.callApi(`${path}/keep`, { method: "DELETE" });
  }
  if (film.state === "ready" && (!preparation || preparation.failure)) {
    actions.Prepare = async (fleet) => {
      if (!confirmInList(`Prepare “${title}”?`)) {
        return;
      }
      if (preparation) {
        await cancelPreparation(fleet);
      }
      await fleet.callApi(`${path}/prepare`, { method: "POST", body: { renditions } });
    };
  }
  if (preparation) {
    actions.Cancel = async (fleet) => confirm(`Cancel the preparation of “${title}”?`) && cancelPreparation(fleet);
  } else if (onRemoved && film.prepared_renditions?.length) {
    actions.Unpin = (fleet) => fleet.callApi(`${path}/prepare?unpin=true`, { method: "DELETE" });
  }
  actions.Rename = async (fleet) => {
    const newTitle = prompt("New title", title);
    return newTitle !== null && fleet.callApi(path, { method: "PATCH", body: { title: newTitle } });
  };
  actions.Remove = async (fleet) => (await removeFilm(fleet, film_id, title)) && onRemoved?.();
  return (
    <div class="button-row actions">
      {Object.entries(actions).map(([label, callApi]) => (
        <button
          key={label}
          disabled={isRunning}
          onClick={(event) => isRepeatedClick(event) || run((fleet) => callApi(fleet).finally(onChange))}
        >
          {label}
        </button>
      ))}
      {onRemoved && film.state === "ready" && (
        <>
          <button disabled={isRunning} onClick={() => posterInput.current?.click()}>
            Replace poster
          </button>
          <input
            ref={posterInput}
            type="file"
            name="poster"
            accept="image/jpeg,image/png,image/webp"
            hidden
            onChange={replacePoster}
          />
        </>
      )}
      <ActionFailure error={error} />
    </div>
  );
}
