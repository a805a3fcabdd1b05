import { concatenateBytes, PlayheadError, sleepFor, SOURCE_RENDITION, type Bytes } from "./api.js";
import { SegmentDownload } from "./segment_download.js";
import { SegmentRun, type Position } from "./segment_run.js";
import type { Timeline } from "./timeline.js";
import type { TrackBuffer } from "./track_buffer.js";
import { EMPTY_BUFFER_S } from "./video_playhead.js";
import type { Viewing } from "./viewing.js";
import { isWebKit } from "./webkit.js";

/** A replacement is appended once it lasts this many times as long as its latest segment took to become playable. */
const REPLACEMENT_SAFETY_FACTOR = 1.5;
/**
 * The next segment is requested this long before the current one is complete. The link then has no idle round trip, and
 * the seek that closes one connection finds another that has left TCP's slow start.
 */
const REQUEST_OVERLAP_S = 0.05;
/** A little more than one audio frame. */
const LEAD_IN_S = 0.025;
/**
 * A segment that starts within this time is requested fragment by fragment. Any other is requested whole, because only
 * such a response measures the link.
 */
const STREAMING_HORIZON_S = 2;
/** An encoder has spent at least this share of a segment's time when it sends the first fragment. */
const FIRST_FRAGMENT_SHARE = 1 / 3;
const REFUSAL_REMINDER_MS = 5000;

export interface LoaderOwner {
  getPosition: () => Position;
  /** Returns whether the browser must decode time 0 before it seeks to the playhead. */
  needsFirstFrame: () => boolean;
  getMimeType: (rendition: string) => string;
  /** Returns the mean bit rate of a video rendition, and 0 for audio. */
  getBitsPerSecond: (rendition: string) => number;
  /** Returns whether the segment at `index` should be requested now. */
  isNeeded: (index: number) => boolean;
  /** Returns how many bytes of a segment arrive within `durationS`. */
  estimateByteCount: (durationS: number) => number;
  /** Returns a segment that stands in for missing media. Without it, a damaged segment leaves a gap. */
  createFiller?: (startS: number, endS: number, initSegment: Bytes) => Bytes;
  /** Returns the bytes to append for a whole segment, as WebKit gets it. */
  convertSegment?: (segment: Bytes, initSegment: Bytes) => Bytes;
  /** Called when a segment has been appended, or a takeover has been given up. */
  onProgress: () => void;
  /** Called when `source` cannot be shown at the segment that is needed next. Loading waits for another rendition. */
  onSourceRefused: () => void;
  onFailure: (error: PlayheadError) => void;
}

/**
 * Loads the segments of the video or of the audio into its buffer. Each is requested once per run, and an interrupted
 * one continues at its next byte, so no state can make the loader fetch the same bytes again and again.
 */
export class SegmentLoader {
  run: SegmentRun;
  /** Set from a switch until its first segments are in the buffer. */
  takeover?: { rendition: string; index: number };
  /** The segments that the host could not make when they were last requested. */
  readonly damagedIndexes = new Set<number>();
  readonly #timeline: Timeline;
  readonly #viewing: Viewing;
  readonly #buffer: TrackBuffer;
  readonly #owner: LoaderOwner;
  /** The rendition whose init segment the buffer has read since it was last truncated. */
  #streamRendition?: string;
  /** The ranges of the run that the browser has removed from the buffer. */
  #evictions: { startS: number; endS: number }[] = [];
  #loading = new AbortController();
  #wakeUp?: () => void;

  constructor(timeline: Timeline, viewing: Viewing, buffer: TrackBuffer, rendition: string, owner: LoaderOwner) {
    this.#timeline = timeline;
    this.#viewing = viewing;
    this.#buffer = buffer;
    this.#owner = owner;
    this.run = new SegmentRun(timeline, rendition, owner.getPosition().positionS);
    buffer.addRemovalListener((startS, endS) => {
      const middleS = (startS + endS) / 2;
      if (endS - startS > EMPTY_BUFFER_S && [startS, middleS].some((timeS) => this.run.hasPassed(timeS))) {
        const { positionS } = owner.getPosition();
        this.#evictions = [...this.#evictions.filter((range) => range.endS > positionS), { startS, endS }];
      }
    });
    void this.#loadSegments();
  }

  /** The rendition that is being requested. */
  get rendition(): string {
    return this.takeover?.rendition ?? this.run.rendition;
  }

  /** The buffer has nothing after its latest gap. */
  get isAfterGap(): boolean {
    return !this.#owner.createFiller && this.damagedIndexes.has(this.run.endIndex - 1);
  }

  /** Returns whether `positionS` can be played without a new run. */
  reaches(positionS: number): boolean {
    const isBuffered = this.run.getRenditionAt(positionS) !== undefined && this.#buffer.contains(positionS);
    return (isBuffered || this.run.isApproaching(positionS)) && !this.isEvicted(positionS);
  }

  /** Returns whether playback from `positionS` is about to need media that the browser has evicted. */
  isEvicted(positionS: number): boolean {
    const timeS = positionS + EMPTY_BUFFER_S;
    const isRemoved = this.#evictions.some(({ startS, endS }) => startS <= timeS && positionS < endS);
    const isMissing = [positionS, timeS].some((each) => this.run.hasPassed(each) && !this.#buffer.contains(each));
    return isRemoved && isMissing && this.#buffer.isIdle;
  }

  /** Returns whether the browser has buffered no frame just after `positionS`, although it got `source` for that. */
  lacksSourceFrames(positionS: number): boolean {
    const isMissing = (timeS: number): boolean =>
      this.run.getRenditionAt(timeS) === SOURCE_RENDITION && this.#buffer.hasGapAt(timeS);
    return isMissing(positionS + EMPTY_BUFFER_S) && isMissing(positionS + 2 * EMPTY_BUFFER_S);
  }

  /** Returns whether the media from `startS` to `endS` has been appended, and some after any gap in it. */
  hasLoaded(startS: number, endS: number): boolean {
    return this.run.hasPassed(startS) && this.run.hasPassed(endS) && (!this.isAfterGap || this.run.isComplete);
  }

  /** Empties the buffer, and loads `rendition` for the playhead. */
  restart(rendition: string): void {
    this.run = new SegmentRun(this.#timeline, rendition, this.#owner.getPosition().positionS);
    this.#evictions = [];
    this.#truncateBuffer(0);
    this.switchRendition(undefined);
  }

  /** The buffer stays as it is until the new segments have arrived. undefined continues the run. */
  switchRendition(takeover: SegmentLoader["takeover"]): void {
    this.takeover = takeover;
    void this.#loadSegments();
  }

  /** Call it when the result of `isNeeded` or the playhead may have changed. */
  update(): void {
    this.#buffer.runQueue();
    this.#wakeUp?.();
    const { takeover } = this;
    if (takeover && this.#findTakeoverIndex(takeover) === undefined) {
      this.switchRendition(undefined);
      this.#owner.onProgress();
    }
  }

  stop(): void {
    this.#loading.abort();
  }

  async #loadSegments(): Promise<void> {
    this.#loading.abort();
    const { signal } = (this.#loading = new AbortController());
    try {
      // The caller states the seek or the switch first, so that the requests carry its generation.
      await Promise.resolve();
      const downloads = this.takeover ? await this.#takeOver(this.takeover, signal) : [];
      while (!this.run.isComplete) {
        while (downloads.length === 0 && !this.#shouldRequest(this.run.endIndex)) {
          await new Promise<void>((resolve) => (signal.aborted ? undefined : (this.#wakeUp = resolve)));
        }
        await this.#appendNextSegment(downloads, signal);
        this.#owner.onProgress();
      }
    } catch (cause) {
      const error = PlayheadError.from(cause);
      if (!signal.aborted && error.code === "source_damaged" && this.rendition === SOURCE_RENDITION) {
        this.#owner.onSourceRefused();
        // If no switch has followed, the owner is told again.
        void sleepFor(REFUSAL_REMINDER_MS).then(() => (signal.aborted ? undefined : this.#loadSegments()));
      } else if (!signal.aborted) {
        this.#owner.onFailure(error);
      }
    }
  }

  #shouldRequest(index: number): boolean {
    return index < this.#timeline.segmentCount && !this.#buffer.isFull && this.#owner.isNeeded(index);
  }

  /** With `run`, it continues after the bytes that the run has of its incomplete segment. */
  #startDownload(rendition: string, index: number, signal: AbortSignal, run?: SegmentRun): SegmentDownload {
    const leadS = this.#timeline.getStartS(index) - this.#owner.getPosition().positionS;
    const acceptsFragments = leadS < STREAMING_HORIZON_S && rendition !== SOURCE_RENDITION && !isWebKit();
    const expectedSize = (this.#owner.getBitsPerSecond(rendition) * this.#timeline.getDurationS(index)) / 8;
    const { byteCount: offset = 0, streamedChunks } = run ?? {};
    const request = { rendition, index, offset, streamedChunks, acceptsFragments, expectedSize };
    return new SegmentDownload(this.#viewing, request, signal);
  }

  /** `downloads` holds the consecutive segments from the run's end on that have been requested already. */
  async #appendNextSegment(downloads: SegmentDownload[], signal: AbortSignal): Promise<void> {
    const { run } = this;
    const { rendition, endIndex } = run;
    const download = downloads.shift() ?? this.#startDownload(rendition, endIndex, signal, run);
    const initSegment = this.#viewing.fetchInitSegment(rendition);
    if (this.#owner.createFiller && this.#streamRendition === undefined) {
      const leadInBytes = await initSegment;
      this.#beginStream(rendition, leadInBytes, signal);
      this.#appendLeadIn(this.#owner.createFiller, leadInBytes);
    }
    await this.#waitUntilPlayable(download, endIndex);
    // A browser shows nothing until each track has its init segment, also if that track's first segment is damaged.
    const initBytes = await initSegment;
    this.#beginStream(rendition, initBytes, signal);
    await download.waitUntil(() => {
      const chunks = download.chunks.splice(0);
      if (chunks.length > 0) {
        run.streamedChunks = download.isBeingEncoded ? [...run.streamedChunks, ...chunks] : [];
      }
      if (isWebKit() && chunks.length > 0) {
        const segment = concatenateBytes(chunks);
        this.#appendBytes(this.#owner.convertSegment?.(segment, initBytes) ?? segment);
      } else {
        chunks.forEach((bytes) => this.#appendBytes(bytes));
      }
      const isEnding = download.remainingCount <= this.#owner.estimateByteCount(REQUEST_OVERLAP_S);
      if (isEnding && downloads.length === 0 && this.#shouldRequest(endIndex + 1)) {
        downloads.push(this.#startDownload(rendition, endIndex + 1, signal));
      }
      return false;
    });
    signal.throwIfAborted();
    this.damagedIndexes.delete(endIndex);
    if (download.isDamaged) {
      this.damagedIndexes.add(endIndex);
      if (run.byteCount > 0) {
        // The bytes may end within a fragment.
        this.#truncateBuffer(this.#timeline.getStartS(endIndex));
        this.#beginStream(rendition, initBytes, signal);
      }
      if (this.#owner.createFiller) {
        this.#appendBytes(
          this.#owner.createFiller(
            this.#timeline.getStartS(endIndex),
            this.#timeline.getStartS(endIndex + 1),
            initBytes,
          ),
        );
      }
    }
    if (rendition === SOURCE_RENDITION) {
      this.#buffer.reportEnd(this.#timeline.getStartS(endIndex), (endS) => run.recordBufferedEnd(endIndex, endS));
    }
    run.completeSegment();
  }

  /** A browser decodes no video until the audio has a frame at the playhead, and the real one queues behind the video. */
  #appendLeadIn(createFiller: NonNullable<LoaderOwner["createFiller"]>, initSegment: Bytes): void {
    const { positionS } = this.#owner.getPosition();
    if (this.#owner.needsFirstFrame()) {
      this.#buffer.append(0, createFiller(0, EMPTY_BUFFER_S, initSegment));
    }
    // A frame after the film's end would lengthen the film.
    if (positionS + LEAD_IN_S < this.#timeline.getStartS(this.#timeline.segmentCount)) {
      this.#buffer.append(positionS, createFiller(positionS, positionS + LEAD_IN_S, initSegment));
    }
  }

  /**
   * Frames are appended while the rest of their segment arrives, unless they would be played before that. WebKitGTK
   * corrupts the frames of a segment that is appended in parts.
   */
  #waitUntilPlayable(download: SegmentDownload, index: number): Promise<void> {
    const durationS = this.#timeline.getDurationS(index);
    return download.waitUntil(() => !isWebKit() && download.remainingCount <= this.#owner.estimateByteCount(durationS));
  }

  /**
   * Fetches segments while the old ones play, until they can replace those without a stall. Returns the downloads with
   * which the run continues; the last may be incomplete.
   */
  async #takeOver(takeover: NonNullable<SegmentLoader["takeover"]>, signal: AbortSignal): Promise<SegmentDownload[]> {
    const { rendition } = takeover;
    const initSegment = this.#viewing.fetchInitSegment(rendition);
    let downloads: SegmentDownload[] = [];
    let [firstIndex, fetchDurationS, startedAtMs] = [takeover.index, 0, 0];
    for (;;) {
      signal.throwIfAborted();
      const index = this.#findTakeoverIndex(takeover);
      if (index === undefined) {
        downloads = [];
        break;
      }
      // The playhead has passed the segments before index.
      downloads = index < firstIndex ? [] : downloads.slice(index - firstIndex);
      firstIndex = index;
      const endIndex = firstIndex + downloads.length;
      const { positionS, rate } = this.#owner.getPosition();
      const endS = this.#timeline.getStartS(endIndex);
      const isSafe = endS - positionS >= REPLACEMENT_SAFETY_FACTOR * fetchDurationS * rate;
      if (downloads.length > 0 && (isSafe || endIndex >= this.run.endIndex)) {
        // The frames before endS are overwritten instead, so a decoder that has read some of them can finish.
        // WebKitGTK loses a new frame if it overwrites reordered ones.
        const startS = this.#timeline.getStartS(firstIndex);
        this.#truncateBuffer(isWebKit() && this.run.getRenditionAt(startS) === SOURCE_RENDITION ? startS : endS);
        this.run.replaceFrom(firstIndex, rendition);
        break;
      }
      const latest = downloads.at(-1);
      const wasEstimated = latest?.isBeingEncoded;
      await latest?.waitUntil(() => false);
      if (!wasEstimated) {
        startedAtMs = performance.now();
        const download = this.#startDownload(rendition, endIndex, signal);
        await this.#waitUntilPlayable(download, endIndex);
        await initSegment;
        downloads.push(download);
      }
      const share = downloads.at(-1)?.isBeingEncoded ? FIRST_FRAGMENT_SHARE : 1;
      fetchDurationS = (performance.now() - startedAtMs) / 1000 / share;
    }
    this.takeover = undefined;
    this.#owner.onProgress();
    return downloads;
  }

  #findTakeoverIndex({ rendition, index }: NonNullable<SegmentLoader["takeover"]>): number | undefined {
    return this.run.findFirstTakeover(rendition, this.#owner.getPosition(), index);
  }

  #truncateBuffer(startS: number): void {
    this.#buffer.truncate(startS);
    this.#streamRendition = undefined;
  }

  #beginStream(rendition: string, initSegment: Bytes, signal: AbortSignal): void {
    signal.throwIfAborted();
    if (rendition !== this.#streamRendition) {
      this.#streamRendition = rendition;
      this.#buffer.beginStream(
        this.#timeline.getStartS(this.run.endIndex),
        this.#owner.getMimeType(rendition),
        initSegment,
      );
    }
  }

  #appendBytes(bytes: Bytes): void {
    this.run.byteCount += bytes.length;
    this.#buffer.append(this.#timeline.getStartS(this.run.endIndex), bytes);
  }
}
