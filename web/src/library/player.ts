import type { PlayheadError, ReadyFilm, TokenSource, Track, WaitStatus } from "./api.js";
import { MediaPipeline } from "./media_pipeline.js";
import { QualitySelector } from "./quality.js";
import { Viewing, type PlaybackState, type Playhead } from "./viewing.js";

export interface PlayerOptions {
  /** The URL of any host of the fleet, with no trailing slash. */
  serverUrl: string;
  token: TokenSource;
  /** The reply to `GET /v1/films/{film_id}`. */
  film: ReadyFilm;
  positionS?: number;
  /** A rendition id, or "auto" (the default). */
  quality?: string;
}

export interface PlayerStatus {
  state: PlaybackState;
  positionS: number;
  bufferedEndS: number;
  /** The viewer's choice: a rendition id, or "auto". */
  quality: string;
  /** The stated rendition. The buffer may still hold the previous one. */
  rendition: string;
  audioTrack?: string;
  subtitleTrack?: string;
  /** The latest retryable error since a segment arrived. It is the reason for the state `waiting`. */
  refusal?: PlayheadError;
  /** The error that ended the viewing. */
  failure?: PlayheadError;
}

/** Browsers stop this far before the end of the buffer. */
const EMPTY_BUFFER_S = 0.5;
const STATUS_EVENTS = ["play", "playing", "pause", "waiting", "canplay", "seeked", "ratechange", "timeupdate"];

function checkId(kind: string, id: string, validIds: string[]): void {
  if (!validIds.includes(id)) {
    throw new RangeError(`${kind} "${id}" is not one of: ${validIds.join(", ")}`);
  }
}

/**
 * Plays one film in a video element, and states every change of its playhead, whether that comes from this class, the
 * element's own controls or a script. It dispatches `change` when getStatus() may have a new value.
 */
export class Player extends EventTarget {
  readonly #video: HTMLVideoElement;
  readonly #film: ReadyFilm;
  readonly #selector: QualitySelector;
  readonly #viewing: Viewing;
  readonly #pipeline: MediaPipeline;
  readonly #listeners = new AbortController();
  readonly #damagedIndexes = new Set<number>();
  /** The position until the video element has reached it. */
  #startPositionS?: number;
  #rendition: string;
  #takeoverS = 0;
  #stated: Pick<Playhead, "state" | "rate"> = { state: "waiting", rate: 1 };
  #audioTrack?: string;
  #subtitleTrack?: string;
  #refusal?: PlayheadError;
  #failure?: PlayheadError;

  constructor(video: HTMLVideoElement, { serverUrl, token, film, positionS = 0, quality = "auto" }: PlayerOptions) {
    super();
    this.#video = video;
    this.#film = film;
    this.#startPositionS = this.#clampPosition(positionS);
    this.#selector = new QualitySelector(film.renditions);
    this.#setQuality(quality);
    this.#rendition = this.#selector.selectRendition(undefined, 0, performance.now());
    this.#audioTrack = film.tracks.find((track) => track.kind === "audio" && track.is_default)?.id;
    this.#viewing = new Viewing({
      serverUrl,
      token,
      filmId: film.film_id,
      getPlayhead: () => this.#getPlayhead(),
      onTransfer: (transfer) => this.#selector.recordTransfer(transfer),
      onRefusal: (error) => this.#handleRefusal(error),
      onFailure: (error) => this.#handleFailure(error),
    });
    this.#pipeline = new MediaPipeline(video, film, this.#viewing, {
      getPositionS: () => this.#getPositionS(),
      onSegmentLoaded: () => (this.#refusal = undefined),
      onSegmentDamaged: (index) => this.#damagedIndexes.add(index),
      onFailure: (error) => this.#handleFailure(error),
    });
    // These listeners precede those of hls.js, so its request after a seek carries the new generation.
    this.#addListeners();
    this.#pipeline.selectTracks(this.#audioTrack, this.#subtitleTrack);
    this.#pipeline.start(this.#rendition);
  }

  getStatus(): PlayerStatus {
    const positionS = this.#getPositionS();
    return {
      state: this.#getState(),
      positionS,
      bufferedEndS: this.#pipeline.getBufferedEndS(positionS),
      quality: this.#selector.quality,
      rendition: this.#rendition,
      audioTrack: this.#audioTrack,
      subtitleTrack: this.#subtitleTrack,
      refusal: this.#refusal,
      failure: this.#failure,
    };
  }

  /** Asks the proxy what the state `waiting` waits for. Returns undefined if there is no answer. */
  fetchWaitStatus(): Promise<WaitStatus | undefined> {
    return this.#viewing.fetchWaitStatus();
  }

  /** Unlike setting `currentTime`, this also works before the first segment has arrived. */
  seek(positionS: number): void {
    if (this.#video.readyState > HTMLMediaElement.HAVE_NOTHING) {
      this.#video.currentTime = this.#clampPosition(positionS);
      this.#startPositionS = undefined;
    } else {
      this.#startPositionS = this.#clampPosition(positionS);
      this.#stateSeek();
      this.#pipeline.restartAt(this.#startPositionS);
    }
  }

  /** `quality` is a rendition id, or "auto". */
  selectQuality(quality: string): void {
    this.#setQuality(quality);
    this.#updateStatus();
  }

  selectAudioTrack(id: string): void {
    checkId("audio track", id, this.#listTrackIds("audio"));
    this.#audioTrack = id;
    this.#applyTracks();
  }

  /** undefined turns subtitles off. */
  selectSubtitleTrack(id: string | undefined): void {
    if (id !== undefined) {
      checkId("subtitle track", id, this.#listTrackIds("subtitles"));
    }
    this.#subtitleTrack = id;
    this.#applyTracks();
  }

  /** Closes the viewing and releases the video element. */
  destroy(): void {
    this.#listeners.abort();
    this.#pipeline.destroy();
    this.#viewing.close();
  }

  #addListeners(): void {
    const { signal } = this.#listeners;
    this.#video.addEventListener("seeking", () => this.#handleSeeking(), { signal });
    for (const name of STATUS_EVENTS) {
      this.#video.addEventListener(name, () => this.#updateStatus(), { signal });
    }
    // The buffer and the throughput also change while the video element dispatches no event.
    const timer = setInterval(() => this.#updateStatus(), 500);
    signal.addEventListener("abort", () => clearInterval(timer));
    addEventListener("pagehide", () => this.#viewing.releaseViewing(), { signal });
    // The timers of a hidden tab are throttled or suspended, so its viewing may have expired.
    document.addEventListener("visibilitychange", () => document.hidden || void this.#viewing.statePlayhead(), {
      signal,
    });
  }

  #setQuality(quality: string): void {
    checkId("quality", quality, ["auto", ...this.#film.renditions.map(({ id }) => id)]);
    this.#selector.quality = quality;
  }

  #listTrackIds(kind: Track["kind"]): string[] {
    return this.#film.tracks.filter((track) => track.kind === kind).map(({ id }) => id);
  }

  #applyTracks(): void {
    this.#pipeline.selectTracks(this.#audioTrack, this.#subtitleTrack);
    this.#updateStatus();
  }

  #clampPosition(positionS: number): number {
    if (!Number.isFinite(positionS)) {
      throw new RangeError(`positionS is ${positionS}; expected a finite number`);
    }
    return Math.min(Math.max(positionS, 0), this.#film.duration_s);
  }

  #getPositionS(): number {
    return this.#startPositionS ?? this.#clampPosition(this.#video.currentTime);
  }

  #getSecondsToStall(): number {
    const positionS = this.#getPositionS();
    const endS = this.#pipeline.getBufferedEndS(positionS);
    return endS > positionS && endS > this.#film.duration_s - EMPTY_BUFFER_S ? Infinity : endS - positionS;
  }

  /** `waiting` outranks other viewers' work, so a seek inside the buffer does not state it. */
  #getState(): PlaybackState {
    const video = this.#video;
    const isInterrupted = video.seeking || (video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA && !video.ended);
    if (isInterrupted && this.#getSecondsToStall() < EMPTY_BUFFER_S) {
      return "waiting";
    }
    return video.paused || video.playbackRate === 0 ? "paused" : "playing";
  }

  #getPlayhead(): Playhead {
    const positionS = this.#getPositionS();
    const state = this.#getState();
    return {
      position_s: positionS,
      state,
      rate: this.#video.playbackRate || 1,
      rendition: this.#rendition,
      needed_from_s: state !== "waiting" && this.#takeoverS > positionS ? this.#takeoverS : undefined,
    };
  }

  #handleSeeking(): void {
    const isInitialSeek = Math.abs(this.#video.currentTime - (this.#startPositionS ?? Infinity)) < EMPTY_BUFFER_S;
    this.#startPositionS = undefined;
    if (!isInitialSeek) {
      this.#stateSeek();
    }
  }

  #stateSeek(): void {
    this.#takeoverS = 0;
    this.#refusal = undefined;
    this.#viewing.advanceGeneration();
    this.#updateStatus();
  }

  #handleRefusal(error: PlayheadError): void {
    this.#refusal = error;
    this.#selector.restrictRenditions(error.body.available_renditions ?? [], performance.now());
    this.#updateStatus();
  }

  #handleFailure(error: PlayheadError): void {
    this.#failure ??= error;
    this.#startPositionS = this.#getPositionS();
    this.destroy();
    this.dispatchEvent(new Event("change"));
  }

  #updateStatus(): void {
    if (this.#listeners.signal.aborted) {
      return;
    }
    if (this.#video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA && this.#startPositionS === 0) {
      this.#startPositionS = undefined;
    }
    this.#updateRendition();
    const playhead = this.#getPlayhead();
    if (playhead.state !== this.#stated.state || playhead.rate !== this.#stated.rate) {
      this.#stated = playhead;
      void this.#viewing.statePlayhead();
    }
    if (playhead.state === "waiting") {
      this.#skipDamagedSegment(playhead.position_s);
    }
    this.dispatchEvent(new Event("change"));
  }

  #updateRendition(): void {
    const { quality } = this.#selector;
    const secondsToStall = quality === "auto" || this.#getState() === "playing" ? this.#getSecondsToStall() : Infinity;
    const rendition = this.#selector.selectRendition(this.#rendition, secondsToStall, performance.now());
    if (rendition !== this.#rendition) {
      this.#rendition = rendition;
      // An automatic switch keeps the whole buffer, so no position is encoded or transferred twice.
      this.#takeoverS = this.#clampPosition(this.#pipeline.findTakeoverS(this.#getPositionS(), rendition === quality));
      this.#viewing.advanceGeneration();
      void this.#pipeline.switchRendition(rendition, this.#takeoverS);
    }
  }

  #skipDamagedSegment(positionS: number): void {
    const index = Math.floor((positionS + EMPTY_BUFFER_S) / this.#film.segment_duration_s);
    if (this.#damagedIndexes.delete(index)) {
      this.seek((index + 1) * this.#film.segment_duration_s);
    }
  }
}
