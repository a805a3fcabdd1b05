import { PlayheadError, SOURCE_RENDITION, type ReadyFilm, type SeekRange } from "./api.js";
import { showBitmapSubtitles } from "./bitmap_subtitles.js";
import { selectAudioRendition } from "./capabilities.js";
import {
  SOURCE_UNSUPPORTED,
  type Engine,
  type EngineContext,
  type EngineStatus,
  type TrackSelection,
} from "./engine.js";
import { getFilmPath } from "./fleet_client.js";
import { attachMediaSource, MediaPipeline } from "./media_pipeline.js";
import { ProgressMonitor } from "./progress_monitor.js";
import { SubtitleTracks } from "./subtitle_tracks.js";
import { Timeline } from "./timeline.js";
import { LAST_FRAME_OFFSET_S } from "./video_playhead.js";
import { Viewing, type Playhead, type Transfer } from "./viewing.js";
import { fetchWaitStatus, type OpenReply } from "./viewing_api.js";
import { deferPausesDuringSeeks, isWebKit, WaitCorrector } from "./webkit.js";

/** A switch that has not taken over within this time is abandoned once the buffer has shrunk to the length below. */
const ABANDON_SWITCH_DELAY_MS = 2500;
const ABANDON_SWITCH_BUFFER_S = 3;
/** The first segment of a switch needs at least this long to arrive. */
const MIN_SWITCH_DELAY_S = 0.3;
const STALL_CHECK_INTERVAL_MS = 1000;
const ENCODER_WAIT_REASONS = ["encoding", "queued"];
/** The range of a statement's `rate`. Some browsers accept a wider one. */
const [MIN_RATE, MAX_RATE] = [1 / 16, 16];

/** Plays through a media source, and states every change of the playhead, whatever its origin. */
export class MediaSourceEngine implements Engine {
  readonly #context: EngineContext;
  readonly #viewing: Viewing;
  readonly #mediaSource: Promise<MediaSource>;
  readonly #subtitles: SubtitleTracks;
  readonly #waitCorrector = isWebKit() ? new WaitCorrector() : undefined;
  /** Set once the viewing and the media source are open. */
  #media?: { timeline: Timeline; pipeline: MediaPipeline; monitor: ProgressMonitor };
  /** The rendition of the current generation. */
  #rendition: string;
  #audioTrack?: string;
  #isKept = false;
  /** Set from an open or a seek outside the buffer until the first bytes of video. */
  #isStarting = true;
  #takeoverS = 0;
  #switchedAtMs = 0;
  #stated: Pick<Playhead, "state" | "rate"> = { state: "waiting", rate: 1 };
  #hasPlayedSinceSeek = false;
  #stallCheckedAtMs = -Infinity;
  #refusal?: PlayheadError;

  constructor(context: EngineContext) {
    const { video, film, fleet, playhead, selector, signal, onFailure } = context;
    this.#context = context;
    this.#rendition = selector.selectStartRendition(0, performance.now());
    this.#viewing = new Viewing({
      fleet,
      filmId: film.film_id,
      getPlayhead: () => this.#getPlayhead(),
      getStartRange: () => playhead.startRange,
      isFilmUnchanged: async () => {
        const current = await fleet.callApi<Partial<ReadyFilm>>(getFilmPath(film.film_id));
        return (["profile", "duration_s", "segment_count"] as const).every((key) => current[key] === film[key]);
      },
      onOpened: (reply) => void this.#handleOpening(reply),
      onTransfer: (transfer) => this.#handleTransfer(transfer),
      onRefusal: (error) => this.#handleRefusal(error),
      onFailure,
    });
    void this.#viewing.statePlayhead();
    this.#mediaSource = attachMediaSource(video, signal);
    this.#subtitles = new SubtitleTracks(context, this.#viewing);
    const seekToStart = (): unknown => this.#adoptEarlySeek() || playhead.seekToStart();
    video.addEventListener(
      "loadedmetadata",
      () => this.#media?.pipeline.startsFromFirstFrame === true || seekToStart(),
      {
        signal,
      },
    );
    video.addEventListener("loadeddata", () => playhead.startPositionS === undefined || seekToStart(), { signal });
    const adoptSeek = (): void => {
      playhead.adoptSeek();
      this.#handleSeek();
    };
    video.addEventListener("seeking", () => playhead.isOwnSeek() || adoptSeek(), { signal });
    const reportMediaError = (): void =>
      onFailure(PlayheadError.createFatal("playback_failed", `the browser failed: ${video.error?.message ?? ""}`));
    video.addEventListener("error", reportMediaError, { signal });
    showBitmapSubtitles(video, signal);
    if (isWebKit()) {
      deferPausesDuringSeeks(video, signal);
    }
    // The timers of a hidden tab are throttled or suspended, so its viewing may have expired.
    document.addEventListener("visibilitychange", () => document.hidden || void this.#viewing.statePlayhead(), {
      signal,
    });
    signal.addEventListener("abort", () => {
      this.#media?.pipeline.stop();
      this.#media?.monitor.stop();
      this.#viewing.close();
    });
  }

  getStatus(): EngineStatus {
    const displayed = this.#media?.pipeline.video.run.getRenditionAt(this.#context.playhead.getPositionS());
    return {
      rendition: this.#rendition,
      displayedRendition: displayed ?? this.#rendition,
      audioRendition: this.#media?.pipeline.audio?.rendition,
      refusal: this.#refusal,
      damage: this.#media?.pipeline.getDamage(),
    };
  }

  getBaseUrl(): string | undefined {
    return this.#viewing.getBaseUrl();
  }

  findStartS(positionS: number, range: SeekRange): number | undefined {
    const timeline = this.#media?.timeline;
    const candidatesS = timeline?.listSeekPointsS(range) ?? [];
    // Asking costs a round trip, which is about all that the best seek point of a kept source saves.
    const isUniform =
      this.#isKept && this.#context.selector.selectStartRendition(0, performance.now()) === SOURCE_RENDITION;
    if (!timeline || (candidatesS.length > 1 && !isUniform)) {
      return undefined;
    }
    candidatesS.sort((left, right) => Math.abs(left - positionS) - Math.abs(right - positionS));
    return candidatesS.at(0) ?? timeline.findCheapestStartS(positionS, range);
  }

  seek(positionS: number): void {
    const { video, film, playhead } = this.#context;
    if (isWebKit() && positionS >= film.duration_s) {
      // WebKitGTK can return to time 0 or crash if playback reaches the end while the seek completes.
      video.pause();
    }
    playhead.seek(positionS);
    this.#handleSeek();
  }

  selectTracks({ audioTrack, subtitleTrack }: TrackSelection): void {
    if (audioTrack !== undefined && audioTrack !== this.#audioTrack) {
      const { video, playhead } = this.#context;
      // Firefox never ends the film if the last frame is replaced after its demuxer has read it. In WebKit, the next
      // switch would freeze the picture for as long as the film has played.
      const needsSeek = isWebKit() || (this.#media?.pipeline.audio?.run.hasLastSegment === true && !video.ended);
      this.#audioTrack = audioTrack;
      this.#restartAudio();
      if (needsSeek && playhead.startPositionS === undefined) {
        playhead.seek(playhead.getPositionS());
      }
    }
    this.#subtitles.select(subtitleTrack);
  }

  update(): void {
    const { video, playhead } = this.#context;
    if (!playhead.isOwnSeek() && video.seeking) {
      // The video element has yet to dispatch `seeking`.
      return;
    }
    if (this.#adoptEarlySeek()) {
      return;
    }
    const { startPositionS: startS } = playhead;
    if (startS && playhead.getBufferedEndS(startS) > startS && playhead.getBufferedEndS(0) === 0) {
      // The film has no first frame, so `loadeddata` needs the seek.
      playhead.seekToStart();
    }
    this.#waitCorrector?.update(video, playhead);
    if (this.#media?.pipeline.needsNewRun()) {
      this.seek(playhead.getPositionS());
      return;
    }
    if (isWebKit() && this.#media?.pipeline.video.lacksSourceFrames(playhead.getPositionS())) {
      // WebKitGTK leaves a gap for a long frame before reordered ones, and never completes that append.
      this.#context.onFailure(PlayheadError.createFatal(SOURCE_UNSUPPORTED, "the browser drops frames of the source"));
      return;
    }
    const audio = this.#media?.pipeline.audio;
    if (audio?.damagedIndexes.size && !this.#media?.pipeline.hasSilence(audio.rendition)) {
      this.#context.alternateAudio = [];
      this.#restartAudio();
    }
    if (this.#media) {
      this.#media.pipeline.update();
      this.#updateRendition(this.#media.pipeline, this.#media.timeline);
      this.#subtitles.update(this.#media.timeline);
    }
    const current = this.#getPlayhead();
    if (current.state !== this.#stated.state || current.rate !== this.#stated.rate) {
      this.#stated = current;
      void this.#viewing.statePlayhead();
    }
    if (current.state === "waiting") {
      void this.#checkStallCause();
    } else if (!video.seeking) {
      this.#hasPlayedSinceSeek = true;
    }
    this.#media?.monitor.update();
  }

  /** Returns whether there was one. */
  #adoptEarlySeek(): boolean {
    const positionS = this.#context.playhead.findEarlySeekS();
    if (positionS !== undefined) {
      this.seek(positionS);
    }
    return positionS !== undefined;
  }

  #getPlayhead(): Playhead {
    const { video, playhead } = this.#context;
    const positionS = playhead.getPositionS();
    const state = playhead.getState();
    return {
      position_s: positionS,
      state,
      rate: Math.min(Math.max(video.playbackRate || 1, MIN_RATE), MAX_RATE),
      rendition: this.#rendition,
      needed_from_s: state !== "waiting" && this.#takeoverS > positionS ? this.#takeoverS : undefined,
    };
  }

  async #handleOpening(reply: OpenReply): Promise<void> {
    const { video, film, playhead, selector, signal, onChange, onFailure } = this.#context;
    playhead.resolveStartRange(reply.position_s);
    const mediaSource = await this.#mediaSource;
    if (this.#media || signal.aborted) {
      return;
    }
    try {
      if (!reply.timeline) {
        throw new Error("the host sent no timeline, so it is older than this library");
      }
      const timeline = new Timeline(reply.timeline);
      this.#isKept = reply.is_kept ?? false;
      const rendition = this.#selectStartRendition(timeline);
      const pipeline = new MediaPipeline({
        mediaSource,
        film,
        timeline,
        playhead,
        viewing: this.#viewing,
        rendition,
        audioTrack: this.#audioTrack,
        selectAudioRendition: (audioTrack) => this.#selectAudioRendition(audioTrack, rendition),
        estimateBitsPerSecond: () => selector.estimateBitsPerSecond(this.#rendition),
        onProgress: () => {
          this.#refusal = undefined;
          queueMicrotask(onChange);
        },
        onSourceRefused: () => {
          selector.avoidSource(performance.now());
          onChange();
        },
        onFailure,
      });
      this.#media = { timeline, pipeline, monitor: new ProgressMonitor(video, playhead, pipeline, onFailure) };
      onChange();
    } catch (error) {
      onFailure(PlayheadError.createFatal("playback_failed", String(error)));
    }
  }

  #selectStartRendition(timeline: Timeline): string {
    const { film, playhead, selector } = this.#context;
    const positionS = playhead.getPositionS();
    const keyframeS = timeline.getStartS(timeline.findPreviousStart(SOURCE_RENDITION, timeline.findIndex(positionS)));
    const sourceBitsPerSecond = film.renditions.find(({ id }) => id === SOURCE_RENDITION)?.bits_per_second ?? 0;
    return selector.selectStartRendition(((positionS - keyframeS) * sourceBitsPerSecond) / 8, performance.now());
  }

  #selectAudioRendition(audioTrack: string, videoRendition: string): string {
    const { alternateAudio, selector } = this.#context;
    return selectAudioRendition(
      alternateAudio,
      audioTrack,
      videoRendition,
      selector.estimateBitsPerSecond(videoRendition),
    );
  }

  /** The audio changes its rendition only here, because a change while it plays would be audible. */
  #restartAudio(): void {
    if (this.#media && this.#audioTrack !== undefined) {
      const { video, audio } = this.#media.pipeline;
      audio?.restart(this.#selectAudioRendition(this.#audioTrack, video.rendition));
    }
  }

  #handleSeek(): void {
    const { playhead, onChange } = this.#context;
    if (this.#media) {
      const { video, audio } = this.#media.pipeline;
      const positionS = Math.min(playhead.getPositionS(), this.#context.film.duration_s - LAST_FRAME_OFFSET_S);
      if (!video.reaches(positionS)) {
        this.#isStarting = true;
        video.restart(this.#selectStartRendition(this.#media.timeline));
      } else if (video.takeover) {
        video.switchRendition(undefined);
      }
      if (audio && !audio.reaches(positionS)) {
        this.#restartAudio();
      }
      this.#rendition = video.rendition;
    }
    this.#takeoverS = 0;
    this.#refusal = undefined;
    this.#hasPlayedSinceSeek = false;
    this.#viewing.advanceGeneration("seek");
    onChange();
  }

  #handleTransfer(transfer: Transfer): void {
    this.#context.selector.recordTransfer(transfer);
    if (this.#isStarting) {
      this.#isStarting = false;
      this.#context.selector.recordStart(transfer.holdS);
      this.#avoidBitRatePeak(transfer.size);
    }
  }

  /** Only its response tells that the first segment of `source` would arrive far more slowly than it plays. */
  #avoidBitRatePeak(segmentSize: number): void {
    const { selector, onChange } = this.#context;
    if (this.#media && this.#rendition === SOURCE_RENDITION) {
      const { timeline, pipeline } = this.#media;
      const durationS = timeline.getDurationS(pipeline.video.run.endIndex);
      const timelyByteCount = (durationS * selector.estimateBitsPerSecond(SOURCE_RENDITION)) / 8;
      const rendition = selector.selectStartRendition(segmentSize - timelyByteCount, performance.now());
      if (rendition !== SOURCE_RENDITION) {
        pipeline.video.restart(rendition);
        onChange();
      }
    }
  }

  #handleRefusal(error: PlayheadError): void {
    this.#refusal = error;
    const offeredIds = error.body.available_renditions;
    if (offeredIds) {
      const loader = this.#media?.pipeline.video;
      const previousIds = loader?.takeover ? [loader.run.rendition] : [];
      this.#context.selector.restrictRenditions([...offeredIds, ...previousIds], performance.now());
    }
    this.#context.onChange();
  }

  #updateRendition({ video: loader }: MediaPipeline, timeline: Timeline): void {
    const { playhead, selector } = this.#context;
    const [state, position, nowMs] = [playhead.getState(), playhead.getPosition(), performance.now()];
    const secondsToStall = selector.quality === "auto" || state === "playing" ? playhead.getSecondsToStall() : Infinity;
    const isLate =
      playhead.getSecondsToStall() < ABANDON_SWITCH_BUFFER_S && nowMs > this.#switchedAtMs + ABANDON_SWITCH_DELAY_MS;
    if (state !== "paused" && loader.takeover && isLate) {
      selector.abandonSwitch(loader.run.rendition, loader.rendition, nowMs);
    }
    const rendition = selector.selectRendition(loader.rendition, secondsToStall, nowMs);
    const soon = { ...position, positionS: position.positionS + MIN_SWITCH_DELAY_S * position.rate };
    // An automatic switch keeps the buffer, so no position is encoded or transferred twice.
    const replacesBuffer = selector.shouldReplaceBuffer(rendition);
    const index = replacesBuffer
      ? loader.run.findReplacement(rendition, soon)
      : loader.run.findLastTakeover(rendition, soon);
    const isChange = rendition !== loader.rendition;
    if (isChange && rendition === loader.run.rendition) {
      loader.switchRendition(undefined);
    } else if (isChange && state === "waiting" && !loader.run.hasPassed(position.positionS)) {
      loader.restart(rendition);
      playhead.seek(position.positionS);
    } else if (index !== undefined && (isChange || (replacesBuffer && !loader.takeover))) {
      this.#switchedAtMs = nowMs;
      loader.switchRendition({ rendition, index });
      this.#stateSwitch(rendition, timeline.getStartS(index));
    }
    if (loader.rendition !== this.#rendition) {
      this.#stateSwitch(loader.rendition, timeline.getStartS(loader.run.endIndex));
    }
  }

  #stateSwitch(rendition: string, takeoverS: number): void {
    this.#rendition = rendition;
    this.#takeoverS = this.#context.playhead.clampPosition(takeoverS);
    this.#viewing.advanceGeneration("switch");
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
}
