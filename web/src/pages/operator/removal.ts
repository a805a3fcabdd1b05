import { getFilmPath, type FleetClient } from "../../library/fleet_client.js";

const MAX_NAME_COUNT = 10;
const UNKNOWN_WATCHERS = "Not every host has said whether it is being watched.";

interface ViewingList {
  viewings: { film: string; member: string }[];
  total_count: number;
  unreachable_host_count: number;
}

async function describeWatchers(fleet: FleetClient, filmId: string): Promise<string> {
  const { viewings, total_count, unreachable_host_count } = await fleet.callApi<ViewingList>(
    `/v1/viewings?query=${encodeURIComponent(filmId)}`,
  );
  const members = viewings.filter(({ film }) => film === filmId).map(({ member }) => member || "an unnamed member");
  const names = [...new Set(members)];
  const isComplete = total_count === viewings.length && unreachable_host_count === 0;
  if (names.length === 0) {
    return isComplete ? "Nobody is watching it." : UNKNOWN_WATCHERS;
  }
  const others = names.length > MAX_NAME_COUNT || total_count > viewings.length ? " and others" : "";
  return `Watching now: ${names.slice(0, MAX_NAME_COUNT).join(", ")}${others}.`;
}

/** Returns whether the operator has confirmed the removal. */
export async function removeFilm(fleet: FleetClient, filmId: string, title: string): Promise<boolean> {
  const watchers = await describeWatchers(fleet, filmId).catch(() => UNKNOWN_WATCHERS);
  const isConfirmed = confirm(`Remove “${title}”? ${watchers} It can be undeleted while it is in the trash.`);
  if (isConfirmed) {
    await fleet.callApi(getFilmPath(filmId), { method: "DELETE" });
  }
  return isConfirmed;
}
