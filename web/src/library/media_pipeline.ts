import { PlayheadError, type AlternateAudio, type ReadyFilm } from "./api.js";
import { formatMimeType, getMediaSourceClass, STEREO_CODECS } from "./capabilities.js";
import type { EngineStatus } from "./engine.js";
import { SegmentLoader, type LoaderOwner } from "./segment_loader.js";
import { createSilentSegment } from "./silence.js";
import type { Timeline } from "./timeline.js";
import { TrackBuffer } from "./track_buffer.js";
import type { VideoPlayhead } from "./video_playhead.js";
import type { Viewing } from "./viewing.js";
import { advanceDecodingTimes, isWebKit, usesGStreamer } from "./webkit.js";

const FORWARD_BUFFER_S = 30;
/** Applies while a ManagedMediaSource asks for a pause in loading, which saves power. */
const PAUSED_STREAMING_BUFFER_S = 10;
/** A browser may need this much media after the playhead in order to play. */
const START_BUFFER_S = 2;
/** A skipped segment is reported for this long after its end. */
const SKIP_REPORT_S = 4;

/** Resolves once the media source is open. It is detached when `signal` aborts. */
export function attachMediaSource(video: HTMLVideoElement, signal: AbortSignal): Promise<MediaSource> {
  const mediaSource = new (getMediaSourceClass() ?? MediaSource)();
  const url = URL.createObjectURL(mediaSource);
  // A ManagedMediaSource does not open otherwise.
  video.disableRemotePlayback = true;
  video.src = url;
  signal.addEventListener("abort", () => {
    URL.revokeObjectURL(url);
    video.removeAttribute("src");
    video.load();
  });
  return new Promise((resolve) => mediaSource.addEventListener("sourceopen", () => resolve(mediaSource), { signal }));
}

export interface MediaPipelineOptions extends Pick<LoaderOwner, "onProgress" | "onSourceRefused" | "onFailure"> {
  mediaSource: MediaSource & { streaming?: boolean };
  film: ReadyFilm;
  timeline: Timeline;
  playhead: VideoPlayhead;
  viewing: Viewing;
  rendition: string;
  audioTrack?: string;
  /** Returns the rendition in which to play `audioTrack`. */
  selectAudioRendition: (audioTrack: string) => string;
  estimateBitsPerSecond: () => number;
}

/** Feeds a media source with the video and the audio of a viewing, which load side by side. */
export class MediaPipeline {
  readonly video: SegmentLoader;
  readonly audio?: SegmentLoader;
  /**
   * WebKitGTK hangs if the seek to the start position comes while it begins to decode the film's first frame, so that
   * seek must wait for the frame.
   */
  readonly startsFromFirstFrame: boolean;
  readonly #options: MediaPipelineOptions;
  readonly #buffers: TrackBuffer[] = [];

  constructor(options: MediaPipelineOptions) {
    const { mediaSource, film, rendition, audioTrack } = (this.#options = options);
    mediaSource.duration = film.duration_s;
    this.video = this.#createLoader(rendition, (index) => this.#isWithinBuffer(index));
    this.startsFromFirstFrame = isWebKit() && this.video.run.endIndex === 0 && options.playhead.getPositionS() > 0;
    // Audio that ran ahead would take the link from the picture.
    const isAudioNeeded = (index: number): boolean =>
      this.#isWithinBuffer(index) && index <= Math.max(this.video.run.endIndex, this.#findPlayheadIndex());
    if (audioTrack !== undefined) {
      const selected = options.selectAudioRendition(audioTrack);
      // The first frame needs silence at time 0.
      const audioRendition = this.startsFromFirstFrame && !this.hasSilence(selected) ? audioTrack : selected;
      this.audio = this.#createLoader(audioRendition, isAudioNeeded, (startS, endS, initSegment) => {
        const id = this.audio?.rendition ?? audioRendition;
        const channelCount = this.#findAlternate(id)?.channel_count ?? 2;
        return this.hasSilence(id) ? createSilentSegment(startS, endS, initSegment, channelCount) : new Uint8Array();
      });
    }
  }

  /** Returns whether the library can make silence for the audio rendition `id`, which it cannot for AC-3. */
  hasSilence(id: string): boolean {
    return (this.#findAlternate(id)?.codecs ?? STEREO_CODECS) === STEREO_CODECS;
  }

  /** Returns whether the browser has been given all that it needs to play from `positionS`, or accepts no more. */
  hasLoaded(positionS: number): boolean {
    const hasLoaded = (loader: SegmentLoader): boolean => loader.hasLoaded(positionS, positionS + START_BUFFER_S);
    return this.#listLoaders().every(hasLoaded) || this.#buffers.some(({ isFull }) => isFull);
  }

  /** Returns whether no segment up to `endS` is still to be appended, so a gap in the buffer from `startS` stays. */
  isGapFinal(startS: number, endS: number): boolean {
    return this.#listLoaders().every(({ run }) => run.hasPassed(startS) && run.getRenditionAt(endS) !== undefined);
  }

  /**
   * Returns whether playback has reached media that the browser has evicted, or has left a run. Chromium plays the sound
   * for 3 s beyond the end of the video, and no host makes the segments behind a playhead.
   */
  needsNewRun(): boolean {
    const positionS = this.#options.playhead.getPositionS();
    return this.#listLoaders().some(
      (loader) => loader.isEvicted(positionS) || !(loader.run.hasPassed(positionS) || loader.reaches(positionS)),
    );
  }

  /** Returns where loading continues while it is within a gap, which may be longer than the buffer. */
  getOpenGapEndS(): number | undefined {
    const { isAfterGap, run } = this.video;
    return isAfterGap && !run.isComplete ? this.#options.timeline.getStartS(run.endIndex) : undefined;
  }

  /** Returns the end of the damaged video segments at `positionS`, as far as it is known. Their audio is not needed. */
  getDamageEndS(positionS: number): number | undefined {
    const [{ timeline }, { run, damagedIndexes }] = [this.#options, this.video];
    const firstIndex = timeline.findIndex(positionS);
    let index = firstIndex;
    while (damagedIndexes.has(index) && run.hasPassed(timeline.getStartS(index))) {
      index += 1;
    }
    return index > firstIndex && index < timeline.segmentCount ? timeline.getStartS(index) : undefined;
  }

  getDamage(): EngineStatus["damage"] {
    const { timeline, playhead } = this.#options;
    const [firstIndex, index] = [
      timeline.findIndex(playhead.getPositionS() - SKIP_REPORT_S),
      this.#findPlayheadIndex(),
    ];
    if ([...this.video.damagedIndexes].some((damaged) => firstIndex <= damaged && damaged <= index)) {
      return "video";
    }
    return this.audio?.damagedIndexes.has(index) ? "audio" : undefined;
  }

  update(): void {
    const { mediaSource, film } = this.#options;
    const loaders = this.#listLoaders();
    loaders.forEach((loader) => loader.update());
    if (mediaSource.readyState !== "open" || !this.#buffers.every(({ isIdle }) => isIdle)) {
      return;
    }
    if (loaders.every(({ run, takeover }) => run.isComplete && !takeover)) {
      mediaSource.endOfStream();
    } else if (mediaSource.duration < film.duration_s) {
      // endOfStream() has cut the duration to the end of the buffer.
      mediaSource.duration = film.duration_s;
    }
  }

  stop(): void {
    this.#listLoaders().forEach((loader) => loader.stop());
  }

  #findAlternate(id: string): AlternateAudio | undefined {
    return this.#options.film.alternate_audio?.find((audio) => audio.id === id);
  }

  #listLoaders(): SegmentLoader[] {
    return this.audio ? [this.video, this.audio] : [this.video];
  }

  #findPlayheadIndex(): number {
    return this.#options.timeline.findIndex(this.#options.playhead.getPositionS());
  }

  #isWithinBuffer(index: number): boolean {
    const { mediaSource, timeline, playhead } = this.#options;
    const bufferS = mediaSource.streaming === false ? PAUSED_STREAMING_BUFFER_S : FORWARD_BUFFER_S;
    return timeline.getStartS(index) < playhead.getPositionS() + bufferS;
  }

  #createLoader(
    rendition: string,
    isNeeded: LoaderOwner["isNeeded"],
    createFiller?: LoaderOwner["createFiller"],
  ): SegmentLoader {
    const { mediaSource, film, timeline, playhead, viewing, onProgress, onSourceRefused, onFailure } = this.#options;
    const getMimeType = (id: string): string => {
      const codecs = film.renditions.find((video) => video.id === id)?.codecs;
      const audioCodecs = this.#findAlternate(id)?.codecs ?? STEREO_CODECS;
      return codecs === undefined ? formatMimeType("audio", audioCodecs) : formatMimeType("video", codecs);
    };
    const reportError = (error: unknown): void =>
      onFailure(PlayheadError.createFatal("playback_failed", `the source buffer failed: ${String(error)}`));
    const buffer = new TrackBuffer(mediaSource, getMimeType(rendition), () => this.update(), reportError);
    this.#buffers.push(buffer);
    return new SegmentLoader(timeline, viewing, buffer, rendition, {
      getPosition: () => playhead.getPosition(),
      needsFirstFrame: () => this.startsFromFirstFrame && playhead.startPositionS !== undefined,
      getMimeType,
      getBitsPerSecond: (id) => film.renditions.find((video) => video.id === id)?.bits_per_second ?? 0,
      isNeeded,
      createFiller,
      convertSegment: usesGStreamer() && !createFiller ? advanceDecodingTimes : undefined,
      estimateByteCount: (durationS) => (durationS * this.#options.estimateBitsPerSecond()) / 8,
      onProgress,
      onSourceRefused,
      onFailure,
    });
  }
}
