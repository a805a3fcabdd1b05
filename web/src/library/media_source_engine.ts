import { PlayheadError } from "./api.js";
import { showBitmapSubtitles } from "./bitmap_subtitles.js";
import type { Engine, EngineContext, EngineStatus, TrackSelection } from "./engine.js";
import { MediaPipeline } from "./media_pipeline.js";
import { EMPTY_BUFFER_S } from "./video_playhead.js";
import { Viewing, type Playhead } from "./viewing.js";
import { fetchWaitStatus } from "./viewing_api.js";

/** A switch whose first segment has not arrived is abandoned when the buffer has shrunk to this. */
const ABANDON_SWITCH_BUFFER_S = 3;
const STALL_CHECK_INTERVAL_MS = 1000;
const ENCODER_WAIT_REASONS = ["encoding", "queued"];

/** Plays through a media source, and states every change of the playhead, whatever its origin. */
export class MediaSourceEngine implements Engine {
  readonly #context: EngineContext;
  readonly #viewing: Viewing;
  readonly #pipeline: MediaPipeline;
  #rendition: string;
  /** Set from a switch until its first segment has arrived. */
  #pendingSwitch?: { previousRendition: string; secondsToStall: number };
  #takeoverS = 0;
  #stated: Pick<Playhead, "state" | "rate"> = { state: "waiting", rate: 1 };
  #hasPlayedSinceSeek = false;
  #stallCheckedAtMs = -Infinity;
  #refusal?: PlayheadError;

  constructor(context: EngineContext) {
    const { video, film, fleet, playhead, selector, signal, onFailure } = context;
    this.#context = context;
    this.#rendition = selector.selectRendition(undefined, 0, performance.now());
    this.#viewing = new Viewing({
      fleet,
      filmId: film.film_id,
      getPlayhead: () => this.#getPlayhead(),
      getStartRange: () => playhead.startRange,
      onOpened: (positionS) => playhead.resolveStartRange(positionS),
      onTransfer: (transfer) => selector.recordTransfer(transfer),
      onRefusal: (error) => this.#handleRefusal(error),
      onFailure,
    });
    // This listener precedes those of hls.js, so its request after a seek carries the new generation.
    video.addEventListener("seeking", () => this.#handleSeeking(), { signal });
    const reportMediaError = (): void =>
      onFailure(PlayheadError.createFatal("playback_failed", `the browser failed: ${video.error?.message ?? ""}`));
    video.addEventListener("error", reportMediaError, { signal });
    showBitmapSubtitles(video, signal);
    // The timers of a hidden tab are throttled or suspended, so its viewing may have expired.
    document.addEventListener("visibilitychange", () => document.hidden || void this.#viewing.statePlayhead(), {
      signal,
    });
    this.#pipeline = new MediaPipeline(video, playhead, this.#viewing, this.#rendition, {
      onSegmentLoaded: (rendition) => this.#handleSegment(rendition),
      onFailure,
    });
    signal.addEventListener("abort", () => {
      this.#pipeline.destroy();
      this.#viewing.close();
    });
  }

  getStatus(): EngineStatus {
    const displayedRendition = this.#pipeline.getDisplayedRendition() ?? this.#rendition;
    return { rendition: this.#rendition, displayedRendition, refusal: this.#refusal };
  }

  getBaseUrl(): string | undefined {
    return this.#viewing.getBaseUrl();
  }

  findSegmentStartS(positionS: number): number {
    return this.#pipeline.findSegmentStartS(positionS);
  }

  seek(positionS: number): void {
    if (!this.#context.playhead.seek(positionS)) {
      this.#stateSeek();
      this.#pipeline.restartAt(positionS);
    }
  }

  selectTracks(selection: TrackSelection): void {
    this.#pipeline.selectTracks(selection);
  }

  update(): void {
    const { video, playhead } = this.#context;
    if (video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA && playhead.startPositionS === 0) {
      playhead.startPositionS = undefined;
    }
    this.#updateRendition();
    const current = this.#getPlayhead();
    if (current.state !== this.#stated.state || current.rate !== this.#stated.rate) {
      this.#stated = current;
      void this.#viewing.statePlayhead();
    }
    if (current.state === "waiting") {
      this.#skipDamagedSegment();
      void this.#checkStallCause();
    } else if (!video.seeking) {
      this.#hasPlayedSinceSeek = true;
    }
  }

  #getPlayhead(): Playhead {
    const { video, playhead } = this.#context;
    const positionS = playhead.getPositionS();
    const state = playhead.getState();
    return {
      position_s: positionS,
      state,
      rate: video.playbackRate || 1,
      rendition: this.#rendition,
      needed_from_s: state !== "waiting" && this.#takeoverS > positionS ? this.#takeoverS : undefined,
    };
  }

  #handleSeeking(): void {
    const { video, playhead } = this.#context;
    const isInitialSeek = Math.abs(video.currentTime - (playhead.startPositionS ?? Infinity)) < EMPTY_BUFFER_S;
    playhead.startPositionS = undefined;
    if (!isInitialSeek) {
      this.#stateSeek();
    }
  }

  #stateSeek(): void {
    this.#takeoverS = 0;
    this.#refusal = this.#pendingSwitch = undefined;
    this.#hasPlayedSinceSeek = false;
    this.#viewing.advanceGeneration();
    this.#context.onChange();
  }

  #handleSegment(rendition: string): void {
    this.#refusal = undefined;
    if (rendition === this.#rendition) {
      this.#pendingSwitch = undefined;
    }
  }

  #handleRefusal(error: PlayheadError): void {
    this.#refusal = error;
    const offeredIds = error.body.available_renditions;
    if (offeredIds) {
      const previousIds = this.#pendingSwitch ? [this.#pendingSwitch.previousRendition] : [];
      this.#context.selector.restrictRenditions([...offeredIds, ...previousIds], performance.now());
    }
    this.#context.onChange();
  }

  #updateRendition(): void {
    const { playhead, selector } = this.#context;
    const isPlaying = playhead.getState() === "playing";
    const secondsToStall = selector.quality === "auto" || isPlaying ? playhead.getSecondsToStall() : Infinity;
    if (isPlaying) {
      this.#abandonLateSwitch(secondsToStall);
    }
    const rendition = selector.selectRendition(this.#rendition, secondsToStall, performance.now());
    // An automatic switch keeps the buffer, so no position is encoded or transferred twice.
    const replacesBuffer = rendition === selector.quality;
    if (rendition === this.#rendition && !(replacesBuffer && this.#pipeline.hasReplaceableVideo())) {
      return;
    }
    const takeoverS = this.#pipeline.findTakeoverS(rendition, replacesBuffer);
    if (takeoverS === undefined) {
      return;
    }
    const previousRendition = this.getStatus().displayedRendition;
    this.#pendingSwitch = previousRendition === rendition ? undefined : { previousRendition, secondsToStall };
    this.#rendition = rendition;
    this.#takeoverS = playhead.clampPosition(takeoverS);
    this.#viewing.advanceGeneration();
    void this.#pipeline.switchRendition(rendition, takeoverS);
  }

  /** Returns to the previous rendition before the buffer runs out. */
  #abandonLateSwitch(secondsToStall: number): void {
    const pending = this.#pendingSwitch;
    if (pending && secondsToStall < ABANDON_SWITCH_BUFFER_S && pending.secondsToStall > ABANDON_SWITCH_BUFFER_S) {
      this.#context.selector.abandonSwitch(pending.previousRendition, this.#rendition, performance.now());
    }
  }

  /** Another rendition helps only if playback stalls on the encoder; all renditions need the same source bytes. */
  async #checkStallCause(): Promise<void> {
    const [baseUrl, rendition, nowMs] = [this.getBaseUrl(), this.#rendition, performance.now()];
    if (baseUrl && this.#hasPlayedSinceSeek && nowMs >= this.#stallCheckedAtMs + STALL_CHECK_INTERVAL_MS) {
      this.#stallCheckedAtMs = nowMs;
      const status = await fetchWaitStatus(baseUrl);
      if (status?.available_renditions?.length) {
        this.#context.selector.restrictRenditions(status.available_renditions, nowMs);
      } else if (ENCODER_WAIT_REASONS.includes(status?.reason ?? "")) {
        this.#context.selector.recordEncoderStall(rendition, nowMs);
      }
    }
  }

  #skipDamagedSegment(): void {
    const endS = this.#pipeline.takeDamageEndS();
    if (endS !== undefined) {
      this.seek(endS);
    }
  }
}
