import { Tv } from "lucide-preact";
import { render, type ContextType, type JSX } from "preact";
import { useContext, useEffect, useMemo, useRef, useState } from "preact/hooks";

import { useFragment } from "../shared/hooks.js";
import { SessionContext } from "../shared/resource.js";
import { Shell } from "../shared/shell.js";
import { getMemberName } from "../shared/sign_in.js";
import { moveFocus } from "./arrow_navigation.js";
import { ChosenFilmContext } from "./cards.js";
import { DevicesPage } from "./devices_page.js";
import { EpisodeList, FilmList } from "./film_list.js";
import { FilmPage } from "./film_page.js";
import { PairingPanel } from "./pairing_panel.js";
import { listStoredProgress, uploadStoredProgress } from "./resume.js";
import "./old_browsers.css";

/** Returns false until the positions that this browser has stored are in the fleet, or their upload has failed. */
function useProgressUpload(): boolean {
  const session = useContext(SessionContext);
  const upload = useMemo(() => ({ isFinished: listStoredProgress(session.token).size === 0 }), [session]);
  const [, setFinishedUpload] = useState<object>();
  useEffect(() => {
    if (!upload.isFinished) {
      void uploadStoredProgress(session).finally(() => setFinishedUpload(Object.assign(upload, { isFinished: true })));
    }
  }, [upload]);
  return upload.isFinished;
}

function PlayerPages(): JSX.Element | null {
  const fragment = useFragment();
  const [filmId, seriesId] = [fragment.get("film"), fragment.get("series")];
  const showsDevices = fragment.has("devices") || fragment.has("pair");
  const urls = useRef({ titles: "#", latestList: "#" }).current;
  const chosen = useRef<ContextType<typeof ChosenFilmContext>>({}).current;
  const isReady = useProgressUpload();
  if (chosen.film?.film_id !== filmId) {
    chosen.film = undefined;
  }
  chosen.filmId = filmId ?? chosen.filmId;
  if (!filmId && !showsDevices) {
    urls.latestList = `#${fragment.toString()}`;
    urls.titles = seriesId ? urls.titles : urls.latestList;
  }
  const renderPage = (): JSX.Element => {
    if (showsDevices) {
      return <DevicesPage listUrl={urls.titles} linkedCode={fragment.get("pair") ?? ""} />;
    }
    if (filmId) {
      return <FilmPage filmId={filmId} listUrl={urls.latestList} />;
    }
    return seriesId ? <EpisodeList key={seriesId} seriesId={seriesId} listUrl={urls.titles} /> : <FilmList />;
  };
  return isReady ? <ChosenFilmContext.Provider value={chosen}>{renderPage()}</ChosenFilmContext.Provider> : null;
}

function DevicesLink(): JSX.Element | null {
  return getMemberName(useContext(SessionContext).token) ? (
    <a class="button quiet" href="#devices" aria-label="Devices">
      <Tv size={16} /> <span>Devices</span>
    </a>
  ) : null;
}

addEventListener("keydown", moveFocus);
render(
  <Shell role="viewer" navigation={<DevicesLink />} otherSignIn={PairingPanel}>
    <PlayerPages />
  </Shell>,
  document.body,
);
