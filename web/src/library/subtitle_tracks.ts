import type { EngineContext } from "./engine.js";
import { SubtitleLoader } from "./subtitle_loader.js";
import type { Timeline } from "./timeline.js";
import type { Viewing } from "./viewing.js";
import { isWebKit } from "./webkit.js";

/** Gives the video element a text track for each subtitle track, and loads the one that is showing. */
export class SubtitleTracks {
  readonly #context: EngineContext;
  readonly #viewing: Viewing;
  readonly #elements = new Map<string, HTMLTrackElement>();
  #selectedId?: string;
  #loader?: SubtitleLoader;

  constructor(context: EngineContext, viewing: Viewing) {
    const { video, film, signal } = (this.#context = context);
    this.#viewing = viewing;
    for (const { id, kind, label, language_tag = "" } of film.tracks.filter(({ kind }) => kind === "subtitles")) {
      this.#elements.set(id, Object.assign(document.createElement("track"), { kind, label, srclang: language_tag }));
    }
    video.append(...this.#elements.values());
    video.textTracks.addEventListener("change", () => this.#followElement(), { signal });
    video.addEventListener("loadedmetadata", () => this.select(this.#selectedId), { signal });
    signal.addEventListener("abort", () => {
      this.#loader?.stop();
      this.#elements.forEach((element) => element.remove());
    });
  }

  select(id: string | undefined): void {
    this.#selectedId = id;
    // WebKit plays nothing until the tracks that were enabled before its media have loaded, and these have no `src`.
    if (isWebKit() && this.#context.video.readyState === HTMLMediaElement.HAVE_NOTHING) {
      return;
    }
    this.#elements.forEach(({ track }, trackId) => (track.mode = trackId === id ? "showing" : "disabled"));
  }

  update(timeline: Timeline): void {
    if (this.#loader?.track.id !== this.#selectedId) {
      this.#loader?.stop();
      const track = this.#context.film.tracks.find(({ id }) => id === this.#selectedId);
      const element = this.#elements.get(track?.id ?? "");
      this.#loader =
        track && element && new SubtitleLoader(this.#context, timeline, this.#viewing, track, element.track);
    }
    this.#loader?.update();
  }

  /** The viewer may choose a track in the element's own controls. Without those, a change is the browser's guess. */
  #followElement(): void {
    const { video, onSubtitlesChosen } = this.#context;
    const shownIds = [...this.#elements].filter(([, { track }]) => track.mode === "showing").map(([id]) => id);
    const otherId = shownIds.find((id) => id !== this.#selectedId);
    if (otherId !== undefined || shownIds.at(0) !== this.#selectedId) {
      const hasOwnControls =
        video.controls || ("webkitDisplayingFullscreen" in video && video.webkitDisplayingFullscreen);
      onSubtitlesChosen(hasOwnControls ? otherId : this.#selectedId);
    }
  }
}
