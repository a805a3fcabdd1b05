import Hls, {
  Events,
  PlaylistLevelType,
  type FragmentLoaderContext,
  type LevelDetails,
  type LoaderContext,
} from "hls.js";

import { PlayheadError, SOURCE_RENDITION } from "./api.js";
import type { TrackSelection } from "./engine.js";
import { createLoaderConfig } from "./loader.js";
import { createStreamControllers, type SegmentRequest } from "./stream_controllers.js";
import { Timeline } from "./timeline.js";
import { VideoBuffer, type BufferView } from "./video_buffer.js";
import { EMPTY_BUFFER_S, type VideoPlayhead } from "./video_playhead.js";
import type { Viewing } from "./viewing.js";

export interface MediaPipelineOwner {
  onSegmentLoaded: (rendition: string) => void;
  onFailure: (error: PlayheadError) => void;
}

/** hls.js sees only URLs below this one, so it keeps its state when the host or the viewing changes. */
const VIRTUAL_BASE_URL = "playhead://viewing/";
const SEEK_POINT_TAG = "EXT-X-PLAYHEAD-SEEK-POINT";
const FORWARD_BUFFER_S = 30;
const BACK_BUFFER_S = 60;
/** A rendition replaces buffered video once it has been fetched this far past the playhead. */
const REPLACEMENT_BUFFER_S = 6;

function getPlaylistUrl(rendition: string): string {
  return `${VIRTUAL_BASE_URL}${rendition}/index.m3u8`;
}

function getRenditionOfUrl(url: string): string {
  return url.slice(VIRTUAL_BASE_URL.length, url.lastIndexOf("/"));
}

/** Call it before a segment is loaded, because hls.js then moves the segments to the times that it finds in them. */
function readTimeline({ fragments, totalduration }: LevelDetails): Timeline {
  const segments = fragments.map(({ start, tagList }) => ({
    startS: start,
    isSeekPoint: tagList.some(([name]) => name === SEEK_POINT_TAG),
  }));
  return new Timeline(segments, totalduration);
}

/** Feeds a video element from a viewing through hls.js, which loads only the segments that it is told to. */
export class MediaPipeline {
  readonly #video: HTMLVideoElement;
  readonly #playhead: VideoPlayhead;
  readonly #viewing: Viewing;
  readonly #owner: MediaPipelineOwner;
  readonly #hls: Hls;
  readonly #prefetchedSegments = new Map<string, ArrayBuffer>();
  readonly #damagedIndexes = new Set<number>();
  /** It has no segments until the first media playlist arrives. */
  #buffer = new VideoBuffer(new Timeline([], Infinity));
  /** Set while buffered video is being replaced, during which hls.js loads none. */
  #replacement?: AbortController;
  #rendition: string;
  #selection: TrackSelection = {};

  constructor(
    video: HTMLVideoElement,
    playhead: VideoPlayhead,
    viewing: Viewing,
    rendition: string,
    owner: MediaPipelineOwner,
  ) {
    this.#video = video;
    this.#playhead = playhead;
    this.#viewing = viewing;
    this.#rendition = rendition;
    this.#owner = owner;
    const hls = (this.#hls = new Hls({
      ...createLoaderConfig((context, signal) => this.#fetchResource(context, signal)),
      ...createStreamControllers({
        selectTrackIndex: (request) => this.#selectTrackIndex(request),
        selectVideoIndex: (request) => this.#selectVideoIndex(request),
        getSegmentStartS: (index) => this.#buffer.timeline.getStartS(index),
        onVideoDropped: () => this.#buffer.recordDiscontinuity(),
      }),
      autoStartLoad: false,
      maxBufferLength: FORWARD_BUFFER_S,
      maxMaxBufferLength: FORWARD_BUFFER_S,
      backBufferLength: BACK_BUFFER_S,
      preserveManualLevelOnError: true,
    }));
    hls.once(Events.MANIFEST_PARSED, () => {
      this.#applyRendition();
      this.restartAt(playhead.getPositionS());
    });
    hls.once(Events.LEVEL_UPDATED, (_event, { details }) => (this.#buffer = new VideoBuffer(readTimeline(details))));
    hls.on(Events.FRAG_PARSED, (_event, { frag: { type, url, sn } }) => {
      if (type === PlaylistLevelType.MAIN && typeof sn === "number") {
        this.#buffer.recordAppend(getRenditionOfUrl(url), sn);
      }
    });
    hls.on(Events.AUDIO_TRACKS_UPDATED, () => this.selectTracks(this.#selection));
    // hls.js selects its own subtitle track right after this event.
    hls.on(Events.SUBTITLE_TRACKS_UPDATED, () => queueMicrotask(() => this.selectTracks(this.#selection)));
    hls.on(
      Events.ERROR,
      (_event, { fatal, details, error }) => fatal && this.#reportFailure(`${details}: ${error.message}`),
    );
    // Its own recovery would lose the position and change the rendition.
    hls.recoverMediaError = () => queueMicrotask(() => this.#reportFailure("the media source has failed"));
    hls.attachMedia(video);
    hls.loadSource(`${VIRTUAL_BASE_URL}master.m3u8`);
  }

  /** Moves the start position of a video element that has no media yet, and therefore cannot seek. */
  restartAt(positionS: number): void {
    if (this.#hls.levels.length > 0) {
      this.#hls.startLoad(positionS);
    }
  }

  selectTracks(selection: TrackSelection): void {
    this.#selection = selection;
    const findTrack = (tracks: { url: string }[], id = ""): number =>
      tracks.findIndex(({ url }) => url === getPlaylistUrl(id));
    const audioIndex = findTrack(this.#hls.audioTracks, selection.audioTrack);
    if (audioIndex >= 0) {
      this.#hls.audioTrack = audioIndex;
    }
    this.#hls.subtitleTrack = findTrack(this.#hls.subtitleTracks, selection.subtitleTrack);
  }

  findSegmentStartS(positionS: number): number {
    const { timeline } = this.#buffer;
    return Math.min(timeline.getStartS(timeline.findIndex(positionS)), positionS);
  }

  /** Returns undefined while the playhead is not buffered. */
  getDisplayedRendition(): string | undefined {
    const { positionS, bufferedEndS } = this.#getView();
    return bufferedEndS > positionS ? this.#buffer.getRenditionAt(positionS) : undefined;
  }

  /** Returns whether the buffer has video of another rendition that could be replaced, and is not being replaced. */
  hasReplaceableVideo(): boolean {
    const view = this.#getView();
    const minIndex = this.#buffer.findReplaceableIndex(view) + 1;
    return !this.#replacement && this.#buffer.findReplacementIndex(this.#rendition, view, minIndex) !== undefined;
  }

  /** Returns where `rendition` can take over, or undefined while that would freeze the picture. */
  findTakeoverS(rendition: string, replacesBuffer: boolean): number | undefined {
    if (this.#video.readyState === HTMLMediaElement.HAVE_NOTHING) {
      return 0;
    }
    const index = this.#buffer.findTakeoverIndex(rendition, this.#getView(), replacesBuffer);
    return index === undefined ? undefined : this.#buffer.timeline.getStartS(index);
  }

  /** Loads `rendition` from `takeoverS` on. Buffered video is removed only when its replacement has been fetched. */
  async switchRendition(rendition: string, takeoverS: number): Promise<void> {
    this.#rendition = rendition;
    this.#prefetchedSegments.clear();
    this.#applyRendition();
    await this.#replaceVideo((signal) => this.#prefetchSegments(this.#buffer.timeline.findIndex(takeoverS), signal));
  }

  /** Returns the position after the damaged segment at which playback has stopped, once. */
  takeDamageEndS(): number | undefined {
    const { timeline } = this.#buffer;
    const index = timeline.findIndex(this.#playhead.getPositionS() + EMPTY_BUFFER_S);
    return this.#damagedIndexes.delete(index) ? timeline.getStartS(index + 1) : undefined;
  }

  destroy(): void {
    this.#replacement?.abort();
    this.#hls.destroy();
  }

  #getView(bufferedEndS = this.#playhead.getBufferedEndS()): BufferView {
    const rate = this.#playhead.getState() === "playing" ? this.#video.playbackRate : 0;
    return { positionS: this.#playhead.getPositionS(), bufferedEndS, rate };
  }

  /** Runs begin at the playhead or at the end of the buffer, so no earlier segment is requested. */
  #selectTrackIndex({ proposedIndex, bufferedEndS }: SegmentRequest): number {
    const positionS = Math.max(this.#playhead.getPositionS(), bufferedEndS);
    return Math.max(proposedIndex, this.#buffer.timeline.findIndex(positionS));
  }

  #selectVideoIndex(request: SegmentRequest): number | undefined {
    if (this.#replacement) {
      return undefined;
    }
    const { positionS, bufferedEndS, rate } = this.#getView(request.bufferedEndS);
    const view = { positionS, bufferedEndS: this.#video.readyState > 0 ? bufferedEndS : positionS, rate };
    const neededIndex = Math.min(
      Math.max(view.bufferedEndS > positionS ? request.proposedIndex : 0, this.#buffer.findEndIndex(view)),
      this.#buffer.timeline.findIndex(Infinity) - 1,
    );
    const index = this.#buffer.findContinuationIndex(this.#rendition, neededIndex);
    if (index < neededIndex && this.#buffer.isInDecoder(index, view)) {
      void this.#restartDecoder();
      return undefined;
    }
    return index;
  }

  /** After its input has been replaced, a decoder skips to the next keyframe unless the video element seeks. */
  async #restartDecoder(): Promise<void> {
    await this.#replaceVideo(() => Promise.resolve(0));
    this.#playhead.seek(this.#playhead.getPositionS());
  }

  /** Removes the video from the index that `prepare` returns, if any. */
  async #replaceVideo(prepare: (signal: AbortSignal) => Promise<number | undefined>): Promise<void> {
    this.#replacement?.abort();
    const { signal } = (this.#replacement = new AbortController());
    const index = await prepare(signal);
    if (index !== undefined && !signal.aborted) {
      this.#buffer.recordDiscontinuity();
      const startOffset = this.#buffer.timeline.getStartS(index);
      await new Promise((resolve) => {
        this.#hls.once(Events.BUFFER_FLUSHED, resolve);
        this.#hls.trigger(Events.BUFFER_FLUSHING, { startOffset, endOffset: Infinity, type: "video" });
      });
    }
    if (!signal.aborted) {
      this.#replacement = undefined;
    }
  }

  /**
   * Returns the index from which the fetched segments can replace the buffer. Returns undefined if nothing is left to
   * replace, or if a seek or an error interrupts it; hls.js meets the same error if it needs that segment.
   */
  async #prefetchSegments(takeoverIndex: number, signal: AbortSignal): Promise<number | undefined> {
    const rendition = this.#rendition;
    const getPath = (index: number): string => `${rendition}/${index}.m4s`;
    for (;;) {
      const view = this.#getView();
      const firstIndex = this.#buffer.findReplacementIndex(rendition, view, takeoverIndex);
      if (firstIndex === undefined) {
        return undefined;
      }
      let index = firstIndex;
      while (this.#prefetchedSegments.has(getPath(index))) {
        index += 1;
      }
      const leadS = this.#buffer.timeline.getStartS(index) - view.positionS;
      if (index > firstIndex && (leadS >= REPLACEMENT_BUFFER_S || index >= this.#buffer.findEndIndex(view))) {
        return firstIndex;
      }
      const body = await this.#viewing.fetchResource(getPath(index), signal).catch(() => undefined);
      if (!body || signal.aborted) {
        return undefined;
      }
      this.#prefetchedSegments.set(getPath(index), body);
      this.#owner.onSegmentLoaded(rendition);
    }
  }

  async #fetchResource(context: LoaderContext, signal: AbortSignal): Promise<ArrayBuffer | undefined> {
    const path = context.url.slice(VIRTUAL_BASE_URL.length);
    const { frag: fragment } = context as Partial<FragmentLoaderContext>;
    const index = typeof fragment?.sn === "number" ? fragment.sn : undefined;
    try {
      if (fragment?.type === PlaylistLevelType.SUBTITLE && index !== undefined) {
        return await this.#fetchSubtitles(path, index, signal);
      }
      const body = this.#prefetchedSegments.get(path) ?? (await this.#viewing.fetchResource(path, signal));
      this.#prefetchedSegments.delete(path);
      if (body && index !== undefined) {
        this.#owner.onSegmentLoaded(getRenditionOfUrl(context.url));
      }
      return body;
    } catch (cause) {
      const error = PlayheadError.from(cause);
      if (error.code === "source_damaged" && index !== undefined && this.#rendition !== SOURCE_RENDITION) {
        this.#damagedIndexes.add(index);
      } else {
        this.#owner.onFailure(error);
      }
      // Until the playhead jumps, hls.js would only request the same resource again.
      await new Promise((resolve) => this.#video.addEventListener("seeking", resolve, { once: true, signal }));
      return undefined;
    }
  }

  /** hls.js loads one segment at a time, so a late one is given up once the playhead has left it. */
  async #fetchSubtitles(path: string, index: number, signal: AbortSignal): Promise<ArrayBuffer | undefined> {
    const request = new AbortController();
    const isPassed = (): boolean => this.#buffer.timeline.findIndex(this.#playhead.getPositionS()) > index;
    signal.addEventListener("abort", () => request.abort());
    this.#video.addEventListener("timeupdate", () => isPassed() && request.abort(), { signal: request.signal });
    try {
      return await this.#viewing.fetchResource(path, request.signal);
    } catch (error) {
      if (PlayheadError.from(error).code !== "source_damaged") {
        throw error;
      }
      return new TextEncoder().encode("WEBVTT\n").buffer;
    } finally {
      request.abort();
    }
  }

  #applyRendition(): void {
    const level = this.#hls.levels.findIndex(({ uri }) => uri === getPlaylistUrl(this.#rendition));
    if (level >= 0) {
      this.#hls.startLevel = level;
      this.#hls.loadLevel = level;
    }
  }

  #reportFailure(message: string): void {
    this.#owner.onFailure(PlayheadError.createFatal("playback_failed", `hls.js: ${message}`));
  }
}
