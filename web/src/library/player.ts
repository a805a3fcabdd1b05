import {
  PlayheadError,
  PROFILE_CHANGED,
  rankRenditions,
  retryRequest,
  sleepFor,
  SOURCE_RENDITION,
  type Film,
  type ReadyFilm,
  type SeekRange,
  type Track,
  type VideoRendition,
  type WaitStatus,
} from "./api.js";
import { canShowRendition, getMediaSourceClass } from "./capabilities.js";
import {
  SOURCE_UNSUPPORTED,
  type AssRendererFactory,
  type Engine,
  type EngineStatus,
  type TrackSelection,
} from "./engine.js";
import { FleetClient, getFilmPath, type TokenSource } from "./fleet_client.js";
import { MediaSourceEngine } from "./media_source_engine.js";
import { NativeEngine } from "./native_engine.js";
import { QualitySelector } from "./quality.js";
import { SEGMENT_MISMATCH } from "./resource_progress.js";
import { selectDefaultSubtitles, selectInitialTracks } from "./tracks.js";
import { getSeekTargetS, VideoPlayhead } from "./video_playhead.js";
import type { PlaybackState } from "./viewing.js";
import { fetchSeekPoint, fetchWaitStatus } from "./viewing_api.js";
import { FirstFrameGuard, isWebKit } from "./webkit.js";

export interface PlayerOptions {
  /** The URL of any host of the fleet, or of several, with no trailing slash. */
  serverUrl: string | string[];
  token: TokenSource;
  /** The reply to `GET /v1/films/{film_id}`. */
  film: ReadyFilm;
  positionS?: number;
  /** Lets playback start anywhere in this range, where the wait is shortest. */
  startRange?: SeekRange;
  /** A rendition id, or "auto" (the default). */
  quality?: string;
  /** Replaces the film's default tracks; `subtitleTrack: undefined` means none. An id that the film lacks is ignored. */
  tracks?: TrackSelection;
  /** Called when an ASS track is first shown. Without it, such a track shows as plain text. */
  createAssRenderer?: AssRendererFactory;
}

export interface PlayerStatus extends EngineStatus, TrackSelection {
  /** It is replaced if the film moves to another encoder profile. */
  film: ReadyFilm;
  /** Those of the film's renditions that this browser decodes, the best first. */
  renditions: VideoRendition[];
  /** Those of the film's tracks that can be selected. Native HLS has no bitmap subtitles. */
  tracks: Track[];
  state: PlaybackState;
  positionS: number;
  bufferedEndS: number;
  /** The viewer's choice: a rendition id, or "auto". */
  quality: string;
  /** The error that ended the viewing. */
  failure?: PlayheadError;
}

/** All that is replaced when the film or the way of playing it changes. */
interface Session {
  renditions: VideoRendition[];
  selector: QualitySelector;
  playhead: VideoPlayhead;
  engine: Engine;
  guard?: FirstFrameGuard;
  closing: AbortController;
}

const STATUS_EVENTS = ["play", "playing", "pause", "waiting", "canplay", "seeked", "ratechange", "timeupdate"];
/** A browser may claim a codec and still fail on the stream. After this many renditions, the fault is not theirs. */
const MAX_FAILED_RENDITION_COUNT = 2;
/** A device that sleeps may lose its decoder, so one failure within this time only restarts playback. */
const RESTART_INTERVAL_MS = 30_000;
const UPDATE_INTERVAL_MS = 500;
const FILM_POLL_INTERVAL_MS = 1000;

function checkId(kind: string, id: string, validIds: string[]): void {
  if (!validIds.includes(id)) {
    throw new RangeError(`${kind} "${id}" is not one of: ${validIds.join(", ")}`);
  }
}

/**
 * Plays one film in a video element, and follows the element's own controls and scripts too. It dispatches `change`
 * when getStatus() may have a new value.
 */
export class Player extends EventTarget {
  readonly #video: HTMLVideoElement;
  readonly #fleet: FleetClient;
  readonly #listeners = new AbortController();
  #film: ReadyFilm;
  readonly #createAssRenderer?: AssRendererFactory;
  #isNative = !getMediaSourceClass();
  #hasChosenSubtitles: boolean;
  readonly #failedRenditions = new Set<string>();
  /** A browser's own player may show a failed rendition again, so the size of that set does not bound the restarts. */
  #renditionFailureCount = 0;
  readonly #failedAudioRenditions = new Set<string>();
  #restartedAtMs = -Infinity;
  #session: Session;
  #tracks: TrackSelection;
  /** The target of an approximate seek while the proxy is asked for its seek point. */
  #pendingSeek?: { positionS: number };
  #failure?: PlayheadError;

  /**
   * Throws a PlayheadError with the code `unsupported_browser` if there is neither a media source nor native HLS,
   * and with `unsupported_video` if the film has only `source` and the browser cannot show that.
   * Playhead's own pages pass their `fleet`, and so share what each learns about the hosts.
   */
  constructor(
    video: HTMLVideoElement,
    options: PlayerOptions,
    fleet = new FleetClient(options.serverUrl, options.token),
  ) {
    super();
    const { film, positionS = 0, startRange, quality = "auto", tracks } = options;
    if (this.#isNative && !video.canPlayType("application/vnd.apple.mpegurl")) {
      throw PlayheadError.createFatal("unsupported_browser", "the browser has no media source and no native HLS");
    }
    checkId("quality", quality, ["auto", ...film.renditions.map(({ id }) => id)]);
    this.#video = video;
    this.#film = film;
    this.#createAssRenderer = options.createAssRenderer;
    this.#fleet = fleet;
    this.#tracks = selectInitialTracks(this.#listTracks(), tracks);
    this.#hasChosenSubtitles =
      tracks !== undefined && "subtitleTrack" in tracks && tracks.subtitleTrack === this.#tracks.subtitleTrack;
    this.#session = this.#createSession(quality, positionS, startRange);
    this.#addListeners();
  }

  getStatus(): PlayerStatus {
    const { renditions, selector, playhead, engine } = this.#session;
    const positionS = this.#pendingSeek?.positionS ?? playhead.getPositionS();
    return {
      ...engine.getStatus(),
      ...this.#tracks,
      film: this.#film,
      renditions,
      tracks: this.#listTracks(),
      state: playhead.getState(),
      positionS,
      bufferedEndS: playhead.getBufferedEndS(positionS),
      quality: selector.quality,
      failure: this.#failure,
    };
  }

  /** Asks the proxy what the state `waiting` waits for. Returns undefined if there is no answer. */
  async fetchWaitStatus(): Promise<WaitStatus | undefined> {
    const baseUrl = this.#session.engine.getBaseUrl();
    return baseUrl === undefined ? undefined : fetchWaitStatus(baseUrl);
  }

  /**
   * Unlike setting `currentTime`, this also works before the first segment has arrived. With a `range`, a target that is
   * not buffered is replaced by the position in that range with the shortest wait.
   */
  seek(positionS: number, range?: SeekRange): void {
    const { playhead, engine, guard, closing } = this.#session;
    const targetS = playhead.clampPosition(positionS);
    if (closing.signal.aborted) {
      playhead.startPositionS = targetS;
      return;
    }
    const pendingSeek = { positionS: targetS };
    if (guard?.deferAction(() => this.#pendingSeek === pendingSeek && this.seek(targetS, range))) {
      this.#pendingSeek = pendingSeek;
      return;
    }
    const baseUrl = engine.getBaseUrl();
    this.#pendingSeek = undefined;
    if (!range || baseUrl === undefined || playhead.getBufferedEndS(targetS) > targetS) {
      engine.seek(targetS);
      return;
    }
    const limits = playhead.clampRange(targetS, range);
    const startS = engine.findStartS(targetS, limits);
    if (startS !== undefined) {
      engine.seek(getSeekTargetS(targetS, startS));
      return;
    }
    this.#pendingSeek = pendingSeek;
    void fetchSeekPoint(baseUrl, engine.getStatus().rendition, targetS, limits).then((chosenS) => {
      if (this.#pendingSeek === pendingSeek) {
        this.seek(getSeekTargetS(targetS, chosenS));
      }
    });
    this.#update();
  }

  /** `quality` is the id of one of the status's `renditions`, or "auto". */
  selectQuality(quality: string): void {
    checkId("quality", quality, ["auto", ...this.#session.renditions.map(({ id }) => id)]);
    this.#session.selector.quality = quality;
    this.#update();
  }

  /** Subtitles that only went with the previous audio track give way to those of the new one. */
  selectAudioTrack(id: string): void {
    checkId("audio track", id, this.#listTrackIds("audio"));
    const [tracks, { audioTrack, subtitleTrack }] = [this.#listTracks(), this.#tracks];
    const isDefault = !this.#hasChosenSubtitles && subtitleTrack === selectDefaultSubtitles(tracks, audioTrack);
    this.#selectTracks({
      audioTrack: id,
      subtitleTrack: isDefault ? selectDefaultSubtitles(tracks, id) : subtitleTrack,
    });
  }

  /** undefined turns subtitles off. */
  selectSubtitleTrack(id: string | undefined): void {
    if (id !== undefined) {
      checkId("subtitle track", id, this.#listTrackIds("subtitles"));
    }
    this.#hasChosenSubtitles = true;
    this.#selectTracks({ subtitleTrack: id });
  }

  /** Continues with the browser's own HLS player. AirPlay needs that, because it hands a URL to the receiver. */
  useNativePlayback(): void {
    if (!this.#isNative) {
      this.#isNative = true;
      this.#replaceSession();
    }
  }

  /** Closes the viewing and releases the video element. */
  destroy(): void {
    this.#listeners.abort();
    this.#closeSession();
  }

  #addListeners(): void {
    const { signal } = this.#listeners;
    this.#video.addEventListener("seeked", () => this.#session.playhead.finishSeek(), { signal });
    for (const name of STATUS_EVENTS) {
      this.#video.addEventListener(name, () => this.#update(), { signal });
    }
    const dropPendingSeek = (): void => {
      if (!this.#session.playhead.isOwnSeek()) {
        this.#pendingSeek = undefined;
      }
    };
    // It captures, so that it runs before the engine adopts a seek through the video element.
    this.#video.addEventListener("seeking", dropPendingSeek, { signal, capture: true });
    // The buffer and the throughput also change while the video element dispatches no event.
    const timer = setInterval(() => this.#update(), UPDATE_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    addEventListener("pagehide", () => this.#closeSession(), { signal });
    addEventListener("pageshow", ({ persisted }) => persisted && this.#replaceSession(), { signal });
  }

  #createSession(quality: string, positionS: number, range?: SeekRange): Session {
    const [video, film, closing] = [this.#video, this.#film, new AbortController()];
    const renditions = this.#listRenditions();
    const selector = new QualitySelector(renditions);
    selector.quality = renditions.some(({ id }) => id === quality) ? quality : "auto";
    const playhead = new VideoPlayhead(video, film.duration_s, positionS, range);
    const engine = new (this.#isNative ? NativeEngine : MediaSourceEngine)({
      video,
      film,
      alternateAudio: (film.alternate_audio ?? []).filter(({ id }) => !this.#failedAudioRenditions.has(id)),
      fleet: this.#fleet,
      playhead,
      selector,
      signal: closing.signal,
      createAssRenderer: this.#createAssRenderer,
      onChange: () => closing.signal.aborted || this.#update(),
      // The selected id only undoes a guess of the browser, and is no choice.
      onSubtitlesChosen: (id) =>
        id === this.#tracks.subtitleTrack ? this.#selectTracks({}) : this.selectSubtitleTrack(id),
      onFailure: (error) => closing.signal.aborted || void this.#handleFailure(error),
    });
    engine.selectTracks(this.#tracks);
    const needsGuard = isWebKit() && !this.#isNative;
    const guard = needsGuard ? new FirstFrameGuard(video, closing.signal, (timeS) => this.seek(timeS)) : undefined;
    return { renditions, selector, playhead, engine, guard, closing };
  }

  #closeSession(): void {
    const { playhead, closing } = this.#session;
    playhead.startPositionS = this.#pendingSeek?.positionS ?? playhead.getPositionS();
    this.#pendingSeek = undefined;
    closing.abort();
  }

  /** Releasing the media resets the video element, so its state from `before` is restored. */
  #replaceSession(before: Pick<HTMLVideoElement, "paused" | "playbackRate"> = this.#video): void {
    const { paused, playbackRate } = before;
    this.#closeSession();
    this.#session = this.#createSession(this.#session.selector.quality, this.#session.playhead.getPositionS());
    this.#video.playbackRate = playbackRate;
    if (!paused) {
      this.#video.play().catch(() => undefined);
    }
    this.#update();
  }

  #listRenditions(): VideoRendition[] {
    const renditions = rankRenditions(this.#film).filter(
      (rendition) =>
        canShowRendition(this.#film, rendition, this.#isNative ? this.#video : undefined) &&
        !this.#failedRenditions.has(rendition.id),
    );
    if (renditions.length === 0) {
      throw PlayheadError.createFatal(
        "unsupported_video",
        "the film has no transcodes, and the browser cannot show its source",
      );
    }
    return renditions;
  }

  #listTracks(): Track[] {
    return this.#film.tracks.filter(({ is_bitmap }) => !(is_bitmap && this.#isNative));
  }

  #listTrackIds(kind: Track["kind"]): string[] {
    return this.#listTracks()
      .filter((track) => track.kind === kind)
      .map(({ id }) => id);
  }

  #selectTracks(change: TrackSelection): void {
    this.#tracks = { ...this.#tracks, ...change };
    const { engine, guard, closing } = this.#session;
    if (!closing.signal.aborted && !guard?.deferAction(() => this.#selectTracks({}))) {
      engine.selectTracks(this.#tracks);
    }
    this.#update();
  }

  async #handleFailure(error: PlayheadError): Promise<void> {
    const { rendition, displayedRendition, audioRendition } = this.#session.engine.getStatus();
    // A decode error pauses the video element.
    const before = { paused: this.#video.paused && !this.#video.error, playbackRate: this.#video.playbackRate };
    this.#closeSession();
    if (error.code === "playback_failed" && audioRendition !== undefined) {
      // Copied frames reach the browser unchecked, and it does not tell which track has failed.
      this.#failedAudioRenditions.add(audioRendition);
    }
    try {
      if (error.body.reason === PROFILE_CHANGED) {
        await this.#reloadFilm();
      } else if (error.code === SOURCE_UNSUPPORTED) {
        this.#failedRenditions.add(SOURCE_RENDITION);
        this.#renditionFailureCount += 1;
      } else if (error.code === "playback_failed" && performance.now() > this.#restartedAtMs + RESTART_INTERVAL_MS) {
        this.#restartedAtMs = performance.now();
      } else if (error.code === "playback_failed" && this.#hasRenditionToTry()) {
        this.#failedRenditions.add(rendition === SOURCE_RENDITION ? rendition : displayedRendition);
        this.#renditionFailureCount += 1;
      } else if (error.code !== SEGMENT_MISMATCH) {
        throw error;
      }
      if (!this.#listeners.signal.aborted) {
        this.#replaceSession(before);
      }
    } catch (cause) {
      this.#failure = PlayheadError.from(cause);
      this.destroy();
      this.dispatchEvent(new Event("change"));
    }
  }

  #hasRenditionToTry(): boolean {
    return this.#session.renditions.length > 1 && this.#renditionFailureCount < MAX_FAILED_RENDITION_COUNT;
  }

  async #reloadFilm(): Promise<void> {
    while (!this.#listeners.signal.aborted) {
      const fetchFilm = (): Promise<Film> => this.#fleet.callApi(getFilmPath(this.#film.film_id));
      const film = await retryRequest(fetchFilm, this.#listeners.signal);
      if (film?.state === "ready") {
        this.#film = film;
        this.#tracks = selectInitialTracks(this.#listTracks(), this.#tracks);
        return;
      }
      if (film?.failure) {
        throw new PlayheadError(film.failure);
      }
      await sleepFor(FILM_POLL_INTERVAL_MS);
    }
  }

  #update(): void {
    if (!this.#session.closing.signal.aborted) {
      this.#session.engine.update();
      this.dispatchEvent(new Event("change"));
    }
  }
}
