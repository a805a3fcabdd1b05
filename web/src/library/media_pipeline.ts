import Hls, { Events, type ErrorData, type FragmentLoaderContext, type LoaderContext } from "hls.js";

import { PlayheadError, type ReadyFilm } from "./api.js";
import { createLoaderConfig } from "./loader.js";
import { createStreamControllers } from "./stream_controllers.js";
import type { Viewing } from "./viewing.js";

export interface MediaPipelineOwner {
  getPositionS: () => number;
  onSegmentLoaded: () => void;
  onSegmentDamaged: (index: number) => void;
  onFailure: (error: PlayheadError) => void;
}

/** hls.js sees only URLs below this one, so it keeps its state when the host or the viewing changes. */
const VIRTUAL_BASE_URL = "playhead://viewing/";
const FORWARD_BUFFER_S = 30;
const BACK_BUFFER_S = 60;
/** Frames this close to the playhead may be in the decoder already, and removing them freezes the picture. */
const DECODER_LEAD_S = 1;
/** A rendition replaces buffered video once it has been fetched this far past the playhead. */
const REPLACEMENT_BUFFER_S = 6;

function getPlaylistUrl(rendition: string): string {
  return `${VIRTUAL_BASE_URL}${rendition}/index.m3u8`;
}

/** Feeds a video element from a viewing through hls.js, which loads only the renditions that it is told to. */
export class MediaPipeline {
  readonly #video: HTMLVideoElement;
  readonly #film: ReadyFilm;
  readonly #viewing: Viewing;
  readonly #owner: MediaPipelineOwner;
  readonly #hls: Hls;
  readonly #prefetchedSegments = new Map<string, ArrayBuffer>();
  #preparation = new AbortController();
  #rendition = "";
  #audioTrack?: string;
  #subtitleTrack?: string;

  constructor(video: HTMLVideoElement, film: ReadyFilm, viewing: Viewing, owner: MediaPipelineOwner) {
    this.#video = video;
    this.#film = film;
    this.#viewing = viewing;
    this.#owner = owner;
    this.#hls = new Hls({
      ...createLoaderConfig((context, signal) => this.#fetchResource(context, signal)),
      ...createStreamControllers(film.segment_duration_s, owner.getPositionS),
      autoStartLoad: false,
      maxBufferLength: FORWARD_BUFFER_S,
      maxMaxBufferLength: FORWARD_BUFFER_S,
      backBufferLength: BACK_BUFFER_S,
      preserveManualLevelOnError: true,
    });
    this.#hls.on(Events.AUDIO_TRACKS_UPDATED, () => this.#applyTracks());
    this.#hls.on(Events.SUBTITLE_TRACKS_UPDATED, () => this.#applyTracks());
    this.#hls.on(Events.ERROR, (_event, data) => this.#handleError(data));
  }

  start(rendition: string): void {
    this.#rendition = rendition;
    this.#hls.once(Events.MANIFEST_PARSED, () => {
      this.#applyRendition();
      this.restartAt(this.#owner.getPositionS());
    });
    this.#hls.attachMedia(this.#video);
    this.#hls.loadSource(`${VIRTUAL_BASE_URL}master.m3u8`);
  }

  /** Moves the start position of a video element that has no media yet, and therefore cannot seek. */
  restartAt(positionS: number): void {
    if (this.#hls.levels.length > 0) {
      this.#hls.startLoad(positionS);
    }
  }

  /** Returns the end of the buffered range at `positionS`, or `positionS` if that is not buffered. */
  getBufferedEndS(positionS: number): number {
    const { buffered } = this.#video;
    for (let index = 0; index < buffered.length; index += 1) {
      if (buffered.start(index) <= positionS + this.#hls.config.maxBufferHole && positionS < buffered.end(index)) {
        return buffered.end(index);
      }
    }
    return positionS;
  }

  selectTracks(audioTrack: string | undefined, subtitleTrack: string | undefined): void {
    this.#audioTrack = audioTrack;
    this.#subtitleTrack = subtitleTrack;
    this.#applyTracks();
  }

  /** Returns the segment boundary at which another rendition can take over without a freeze. */
  findTakeoverS(positionS: number, replacesBuffer: boolean): number {
    const endIndex = this.#findBufferedEndIndex(positionS);
    const index = replacesBuffer ? Math.min(this.#findReplaceableIndex() + 1, endIndex) : endIndex;
    return index * this.#film.segment_duration_s;
  }

  /** Loads `rendition` from `takeoverS` on. Buffered video is removed only when its replacement has been fetched. */
  async switchRendition(rendition: string, takeoverS: number): Promise<void> {
    this.#rendition = rendition;
    this.#preparation.abort();
    this.#preparation = new AbortController();
    const { signal } = this.#preparation;
    this.#prefetchedSegments.clear();
    this.#hls.pauseBuffering();
    this.#applyRendition();
    const takeoverIndex = Math.round(takeoverS / this.#film.segment_duration_s);
    const isPrepared = await this.#prefetchSegments(takeoverIndex, signal);
    if (isPrepared && this.#prefetchedSegments.size > 0) {
      await this.#removeVideoFrom(Math.max(takeoverIndex, this.#findReplaceableIndex()));
    }
    if (!signal.aborted) {
      this.#hls.resumeBuffering();
    }
  }

  destroy(): void {
    this.#preparation.abort();
    this.#hls.destroy();
  }

  #removeVideoFrom(index: number): Promise<unknown> {
    const startOffset = index * this.#film.segment_duration_s;
    return new Promise((resolve) => {
      this.#hls.once(Events.BUFFER_FLUSHED, resolve);
      this.#hls.trigger(Events.BUFFER_FLUSHING, { startOffset, endOffset: Infinity, type: "video" });
    });
  }

  #findReplaceableIndex(): number {
    const positionS = this.#video.currentTime + DECODER_LEAD_S * this.#video.playbackRate;
    return Math.ceil(positionS / this.#film.segment_duration_s);
  }

  #findBufferedEndIndex(positionS: number): number {
    return Math.floor(
      (this.getBufferedEndS(positionS) + this.#hls.config.maxBufferHole) / this.#film.segment_duration_s,
    );
  }

  /** Returns false if a seek or an error interrupts it. hls.js meets the same error if it needs that segment. */
  async #prefetchSegments(firstIndex: number, signal: AbortSignal): Promise<boolean> {
    const findEndIndex = (): number =>
      Math.min(
        this.#findBufferedEndIndex(this.#video.currentTime),
        (this.#video.currentTime + REPLACEMENT_BUFFER_S) / this.#film.segment_duration_s,
      );
    for (let index = firstIndex; index < findEndIndex(); index = Math.max(index + 1, this.#findReplaceableIndex())) {
      const path = `${this.#rendition}/${index}.m4s`;
      const body = await this.#viewing.fetchResource(path, signal).catch(() => undefined);
      if (!body || signal.aborted) {
        return false;
      }
      this.#prefetchedSegments.set(path, body);
    }
    return true;
  }

  async #fetchResource(context: LoaderContext, signal: AbortSignal): Promise<ArrayBuffer | undefined> {
    const path = context.url.slice(VIRTUAL_BASE_URL.length);
    const { frag: fragment } = context as Partial<FragmentLoaderContext>;
    const index = typeof fragment?.sn === "number" ? fragment.sn : undefined;
    try {
      const body = this.#prefetchedSegments.get(path) ?? (await this.#viewing.fetchResource(path, signal));
      this.#prefetchedSegments.delete(path);
      if (body && index !== undefined) {
        this.#owner.onSegmentLoaded();
      }
      return body;
    } catch (cause) {
      const error = PlayheadError.from(cause);
      if (error.code === "source_damaged" && index !== undefined) {
        this.#owner.onSegmentDamaged(index);
      } else {
        this.#owner.onFailure(error);
      }
      // Until the playhead jumps, hls.js would only request the same resource again.
      await new Promise((resolve) => this.#video.addEventListener("seeking", resolve, { once: true, signal }));
      return undefined;
    }
  }

  #applyRendition(): void {
    const level = this.#hls.levels.findIndex(({ uri }) => uri === getPlaylistUrl(this.#rendition));
    if (level >= 0) {
      this.#hls.startLevel = level;
      this.#hls.loadLevel = level;
    }
  }

  #applyTracks(): void {
    const findTrack = (tracks: { url: string }[], id = ""): number =>
      tracks.findIndex(({ url }) => url === getPlaylistUrl(id));
    const audioIndex = findTrack(this.#hls.audioTracks, this.#audioTrack);
    if (audioIndex >= 0) {
      this.#hls.audioTrack = audioIndex;
    }
    this.#hls.subtitleTrack = findTrack(this.#hls.subtitleTracks, this.#subtitleTrack);
  }

  #handleError({ fatal, details, error }: ErrorData): void {
    if (fatal) {
      const message = `hls.js failed with ${details}: ${error.message}`;
      this.#owner.onFailure(new PlayheadError({ error: "playback_failed", retryable: false, message }));
    }
  }
}
