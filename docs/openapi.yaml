openapi: 3.1.0
info:
  title: Playhead
  version: "1"
  description: >-
    Every host serves this API. api.md describes the protocol of a viewing, and security.md the tokens. The scope of the
    bearer scheme is the least role that a route accepts. HEAD works wherever GET does.

paths:
  /healthz:
    get:
      summary: Check that the host is ready, has the revocations and is not draining
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: &error {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      summary: Read this host's metrics
      security: &admin [{bearer: [admin]}]
      responses:
        "200": {description: Prometheus text., content: {text/plain: {}}}
        default: *error

  /v1/films:
    get:
      summary: List films in order of title
      description: A token that is limited to a film lists only that film.
      security: &viewer [{bearer: [viewer]}]
      parameters:
        - {$ref: "#/components/parameters/Query"}
        - {$ref: "#/components/parameters/Offset"}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 100}}
        - name: after
          in: query
          description: >-
            Replaces `offset`. Lists and counts, in order of id, the films whose id follows this one; empty for the first page.
            Unlike an offset, it skips and repeats no film if the catalogue changes between pages.
          allowEmptyValue: true
          schema: {type: string}
        - {name: state, in: query, description: Only films in this state., schema: {enum: [indexing, ready, failed]}}
      responses:
        "200":
          description: One page, and the number of matches on all pages.
          content:
            application/json:
              schema:
                type: object
                required: [films, total_count]
                additionalProperties: false
                properties:
                  films: {type: array, items: {$ref: "#/components/schemas/Film"}}
                  total_count: {type: integer}
        default: *error
    post:
      summary: Add a film, or every episode of a season pack
      description: Idempotent. It returns once the films are durable; indexing follows.
      security: *admin
      parameters:
        - name: file_index
          in: query
          description: The file of a multi-file torrent, counted from 0. The default is the main video and any other episodes.
          schema: {type: integer, minimum: 0}
      requestBody:
        required: true
        content:
          application/x-bittorrent: {}
          application/json:
            schema: {type: object, required: [magnet], properties: {magnet: {type: string}}}
      responses:
        "200":
          description: The chosen file's or the main video's film, and all videos of the torrent.
          content:
            application/json:
              schema:
                type: object
                required: [film_id, videos, added_film_ids]
                properties:
                  film_id: {type: string}
                  videos: {$ref: "#/components/schemas/Videos"}
                  added_film_ids: {type: array, items: {type: string}, description: The films that were new.}
        default: *error

  /v1/films/{film_id}:
    parameters: &film [{$ref: "#/components/parameters/FilmId"}]
    get:
      summary: Describe a film
      security: *viewer
      responses:
        "200": &film_reply
          {description: The film., content: {application/json: {schema: {$ref: "#/components/schemas/Film"}}}}
        default: *error
    patch:
      summary: Change a film's title and metadata
      description: The body is a JSON merge patch, in which null removes a member. An unknown member is refused.
      security: *admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                title: {type: string, description: 1 to 200 characters.}
                year: {type: [integer, "null"], minimum: 1850, maximum: 2200}
                synopsis: {type: [string, "null"], description: "Up to 2,000 bytes."}
                external_ids: {type: [object, "null"], description: Up to 8., additionalProperties: {type: [string, "null"]}}
                series: {type: [string, "null"], description: Up to 200 bytes.}
                season: {type: [integer, "null"], minimum: 0, maximum: 9999}
                episode: {type: [integer, "null"], minimum: 0, maximum: 9999}
            example: {title: Amélie, year: 2001, external_ids: {imdb: tt0211915}}
      responses:
        "200": *film_reply
        default: *error
    delete:
      summary: Remove a film, delete its segments, and move its source to the trash
      security: *admin
      parameters:
        - name: cancel_episodes
          in: query
          description: >
            For a torrent's main film, also ends the addition of its magnet link's episodes. This applies even if the film has been
            removed before, and the reply is `not_found`.
          schema: {type: boolean, default: false}
        - name: purge_removed_at_s
          in: query
          description: >
            Purges a film that is in the trash with this `removed_at_s` of `/v1/removed-films`. The reply is `conflict` if it has been
            undeleted or added since.
          schema: {type: number}
        - &purge
          name: purge
          in: query
          description: Deletes the source at once, also if it is in the trash already. That cannot be undone.
          schema: {type: boolean, default: false}
      responses: &film_change
        "200":
          description: The change is durable. It has not touched `sibling_film_ids`, the other films of the same torrent.
          content:
            application/json:
              schema:
                type: object
                required: [film_id, sibling_film_ids]
                properties: {film_id: {type: string}, sibling_film_ids: {type: array, items: {type: string}}}
        default: *error

  /v1/films/{film_id}/keep:
    parameters: *film
    put:
      summary: Put a film into the library
      description: The film's `source` then shows whether it fits.
      security: *admin
      responses: *film_change
    delete:
      summary: Take a film out of the library, and move its source to the trash
      security: *admin
      parameters: [*purge]
      responses: *film_change

  /v1/films/{film_id}/undelete:
    parameters: *film
    post:
      summary: Bring a removed film back
      description: >
        The film keeps its title and its files, and is indexed again from the trash, or else from its swarm. Nothing
        changes if the film exists. The reply is `not_found` if it is unknown, has been purged, or has expired and no
        reachable host has it.
      security: *admin
      responses: *film_change

  /v1/removed-films:
    get:
      summary: List the films in the trash, the latest first
      security: *admin
      parameters:
        - {name: query, in: query, description: Words of the title., schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer, default: 0}}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 1000}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [films, total_count]
                properties:
                  total_count: {type: integer}
                  films:
                    type: array
                    items:
                      type: object
                      required: [film_id, title, removed_at_s, expires_at_s, size_bytes, copy_count, source_id]
                      properties:
                        film_id: {type: string}
                        title: {type: string}
                        removed_at_s: {type: number, description: "Unix time, or 0 if it is unknown."}
                        expires_at_s:
                          type: [number, "null"]
                          description: Null if no operator of this fleet has removed it, so that it stays until one purges it.
                        size_bytes: {type: integer, description: "Of the source, or 0 if the film was never indexed."}
                        copy_count: {type: integer, description: The reachable hosts that have all of the source.}
                        source_id: {type: string}
        default: *error

  /v1/films/{film_id}/videos:
    parameters: *film
    get:
      summary: List the videos in a film's torrent
      security: *admin
      responses:
        "200":
          description: The videos.
          content:
            application/json:
              schema: {type: object, required: [videos], properties: {videos: {$ref: "#/components/schemas/Videos"}}}
        default: *error

  /v1/films/{film_id}/poster:
    parameters: *film
    get:
      summary: Get a film's poster
      description: >
        It is made shortly after indexing. Until then, and if that fails, the reply is `not_found`. While a host that
        may have it does not answer or cannot read its files, the reply is `host_unreachable`.
      security: *viewer
      responses:
        "200":
          description: A JPEG image of at most 640 by 640 pixels, or the image that has replaced it.
          content: {image/jpeg: {}, image/png: {}, image/webp: {}}
        default: *error
    put:
      summary: Replace a film's poster
      description: The image is stored as it is, and may have 4 MiB. The film's `poster_url` changes.
      security: *admin
      requestBody: {required: true, content: {image/jpeg: {}, image/png: {}, image/webp: {}}}
      responses:
        "200": *film_reply
        default: *error
    delete:
      summary: Show the film's own poster again
      security: *admin
      responses:
        "200": *film_reply
        default: *error

  /v1/uploads/plan:
    post:
      summary: Group local files into films by their names and sizes
      description: It changes nothing. import.md describes the steps of an upload.
      security: *admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                files:
                  type: array
                  maxItems: 20000
                  items: {type: object, required: [path, size], properties: {path: {type: string}, size: {type: integer}}}
            example: {files: [{path: Film/Film.mkv, size: 1000000}, {path: Film/Film.en.srt, size: 100}, {path: Film/a.txt, size: 1}]}
      responses:
        "200":
          description: Each `index` is that of a file in the request. A film's first file is its video.
          content:
            application/json:
              schema:
                type: object
                required: [films, skipped]
                properties:
                  films:
                    type: array
                    items:
                      type: object
                      required: [name, files, nfo_indexes]
                      properties:
                        name: {type: string}
                        files: {type: array, items: {type: object, required: [index, path]}}
                        nfo_indexes: {type: array, items: {type: integer}}
                  skipped: {type: array, items: {type: object, required: [index, reason]}}
        default: *error

  /v1/uploads/matches:
    get:
      summary: Find the films that may have a local video
      security: *admin
      parameters:
        - {name: size, in: query, schema: {type: integer}, example: 1000000}
        - name: digest
          in: query
          description: The first 16 bytes of the SHA-256 of the video's size, a colon and its piece hashes, in hexadecimal.
          schema: {type: string}
      responses:
        "200":
          description: The upload with that digest, or else the films from torrents whose video has that size.
          content:
            application/json:
              schema:
                type: object
                required: [uploaded_film_id, film_ids]
                properties: {uploaded_film_id: {type: [string, "null"]}, film_ids: {type: array, items: {type: string}}}
        default: *error

  /v1/uploads:
    post:
      summary: Add a film whose bytes will be uploaded
      description: Idempotent. If a film has been uploaded with the same video, under any name, the reply names that one.
      security: *admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, files]
              properties:
                name: {type: string, description: The title is derived from it.}
                files:
                  type: array
                  description: The video, and then the files that accompany it.
                  items:
                    type: object
                    required: [path, size, piece_hashes]
                    properties:
                      path: {type: string}
                      size: {type: integer, minimum: 1}
                      piece_hashes: {type: string, description: "In base64, the SHA-1 of each 4 MiB. The last is padded with zeros."}
                allow_incomplete: {type: boolean, description: Otherwise a file with a whole piece of zeros, or with nothing else, is refused as `source_damaged`.}
                nfo_files:
                  type: array
                  maxItems: 2
                  description: A later one takes precedence.
                  items: {type: object, required: [path, content], properties: {content: {type: string, description: In base64.}}}
            example: {name: Film (1999), files: [{path: Film.mkv, size: 1, piece_hashes: AAAAAAAAAAAAAAAAAAAAAAAAAAA=}]}
      responses:
        "200":
          description: The film, and a warning for each .nfo file that is ignored.
          content:
            application/json:
              schema:
                type: object
                required: [film_id, is_new, warnings]
                properties:
                  film_id: {type: string}
                  is_new: {type: boolean}
                  warnings: {type: array, items: {type: string}}
                  omitted_files: {type: array, items: {type: integer}, description: The indexes in `files` of those that a known film lacks.}
        default: *error

  /v1/films/{film_id}/upload:
    parameters: *film
    delete:
      summary: Abandon an upload that has failed
      description: It removes the film only if that is an upload that has never been kept. A restore brings such a film back.
      security: *admin
      responses:
        "200":
          description: Whether the film is removed.
          content:
            application/json:
              schema: {type: object, required: [film_id, is_removed], properties: {film_id: {type: string}, is_removed: {type: boolean}}}
        default: *error
    post:
      summary: Keep a film, and list the parts that the library lacks
      description: >
        Send the parts and repeat the request until `is_kept`. It also works for a film from a torrent. The reply is `disk_full`
        if the film does not fit, and the film's failure if it cannot be indexed; an upload that has never played is then removed.
      security: *admin
      parameters:
        - &own_file_only
          name: own_file_only
          in: query
          description: >
            Parts leave out the bytes of other files, so a piece that a file shares with another is not verified. It is for a
            sender that has a checksum of its own.
          schema: {type: boolean, default: false}
        - name: preserve_release
          in: query
          description: A released film is refused as `conflict` with the reason `film_released`, instead of being kept again.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The missing parts, and the torrent's files that they consist of.
          content:
            application/json:
              schema:
                type: object
                required: [film_id, title, is_kept, source, files, parts]
                properties:
                  is_kept: {type: boolean, description: "The film plays, and all its copies are durable."}
                  server_url: {type: string, description: This host's public URL.}
                  owner_url: {type: string, description: "That of the host to which any other forwards the parts."}
                  source: {type: object, description: As in a film's description.}
                  files: {type: array, items: {type: object, required: [file_index, path, size]}}
                  parts:
                    type: array
                    items:
                      type: object
                      required: [url, is_video, is_optional, extents]
                      properties:
                        url: {type: string, description: A path on any host.}
                        is_video: {type: boolean, description: It is of the video or of an audio file.}
                        is_optional: {type: boolean, description: It is of a font or a poster.}
                        extents:
                          type: array
                          description: The part's body is their concatenation.
                          items: {type: object, required: [file_index, offset, size]}
        default: *error

  /v1/films/{film_id}/upload/{stored_file}/{chunk}:
    parameters:
      - {$ref: "#/components/parameters/FilmId"}
      - {name: stored_file, in: path, required: true, schema: {type: integer}, example: 0}
      - {name: chunk, in: path, required: true, schema: {type: integer}, example: 0}
    put:
      summary: Send one part
      description: It returns once the part is durable. The reply is `source_damaged` if the body does not match the torrent.
      security: *admin
      parameters: [*own_file_only]
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: *error

  /v1/films/{film_id}/files:
    parameters: *film
    get:
      summary: List the files of its torrent that a film consists of
      security: *admin
      responses:
        "200":
          description: The video comes first.
          content:
            application/json:
              schema:
                type: object
                required: [files]
                properties:
                  files:
                    type: array
                    items:
                      type: object
                      required: [file_index, path, size, is_source, is_stored]
                      properties:
                        is_source: {type: boolean, description: It is the video or is appended to it.}
                        is_stored: {type: boolean, description: Reachable hosts have all of it.}
        default: *error

  /v1/films/{film_id}/files/{file_index}:
    parameters:
      - {$ref: "#/components/parameters/FilmId"}
      - {name: file_index, in: path, required: true, schema: {type: integer}, example: 0}
    get:
      summary: Read a range of a film's file from the library, as background traffic
      security: *admin
      parameters:
        - {name: offset, in: query, schema: {type: integer, default: 0}}
        - {name: size, in: query, required: true, schema: {type: integer, minimum: 1, maximum: 16777216}, example: 100}
      responses:
        "200":
          description: The header `Playhead-Checksum` has the body's XXH3-64 in hexadecimal.
          content: {application/octet-stream: {}}
        default: *error

  /v1/films/{film_id}/torrent:
    parameters: *film
    get:
      summary: Get a film's .torrent file
      security: *admin
      responses:
        "200": {description: It may hold a passkey., content: {application/x-bittorrent: {}}}
        default: *error

  /v1/films/{film_id}/thumbnails/{sheet}:
    parameters: *film
    get:
      summary: Get a sheet of thumbnails for the seek bar
      description: >
        Only a kept film has them. They are made when its owner is idle. Until then the reply is `not_found`, and the
        request has the sheet made with spare capacity, usually within seconds.
      security: *viewer
      parameters:
        - {name: sheet, in: path, required: true, schema: {type: integer, minimum: 0}, example: 0}
      responses:
        "200": {description: "`column_count` by `row_count` pictures in SDR. Unused ones are black.", content: {image/jpeg: {}}}
        default: *error

  /v1/films/{film_id}/activity:
    parameters: *film
    get:
      summary: Read the playheads, runs, saved segments and swarm status from the film's owner
      security: *admin
      responses:
        "200":
          description: The operator page's timeline.
          content:
            application/json:
              schema: {type: object, required: [film, owner, playhead_count, playheads, runs, saved, swarm]}
        default: *error

  /v1/films/{film_id}/saved:
    parameters: *film
    get:
      summary: List the saved segments of each video rendition
      security: *admin
      responses:
        "200":
          description: Ranges of indexes, by rendition.
          content: {application/json: {schema: {type: object, required: [saved]}}}
        default: *error

  /v1/films/{film_id}/prepare:
    parameters: *film
    post:
      summary: Encode a whole film with spare capacity
      description: >-
        The fleet goes on until the film is complete, also after restarts; meanwhile the film has the member
        `preparation`. The preparation fails with `disk_full` if the film does not fit, and
        with `source_damaged` once only damaged segments are missing. This request reports such a failure once, and
        the next one starts again.
      security: *admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                renditions: {type: array, items: {type: string}, description: "The default is every video rendition, but not `source` of a kept film."}
                should_start:
                  type: boolean
                  default: true
                  description: >-
                    If false, nothing starts. A running preparation records which of `renditions` are complete, and its
                    cancellation leaves those pinned even while their segments are unreachable.
            example: {renditions: [360p]}
      responses: &progress
        "200":
          description: The progress in stored segments.
          content:
            application/json:
              schema:
                type: object
                required: [saved_count, total_count, is_running, failure]
                properties:
                  saved_count: {type: integer}
                  total_count: {type: integer}
                  is_running: {type: boolean, description: "False once it is complete, cancelled or failed."}
                  failure: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/Error"}]}
        default: *error
    get:
      summary: Read the progress of a preparation, without changing it
      security: *admin
      parameters:
        - name: renditions
          in: query
          description: Separated by commas. The default is those of the preparation, or else that of a new one.
          schema: {type: string}
          example: 360p
      responses: *progress
    delete:
      summary: Cancel the film's preparation
      security: *admin
      parameters:
        - name: unpin
          in: query
          description: If the film has no `preparation`, or a complete one, empties its `prepared_renditions`.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: What is saved stays.
          content:
            application/json:
              schema: {type: object, required: [film_id], properties: {film_id: {type: string}}}
        default: *error
  /v1/films/{film_id}/profile:
    parameters: *film
    put:
      summary: Move a film to another encoder profile
      description: >-
        Unless it has that profile already, the film is indexed again and its viewings are closed. A ready film moves only
        once its new index is saved; repeat the request after `hold_timeout`. One that cannot be indexed is a `conflict`.
      security: *admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                profile: {type: string, description: A profile that some host has. The default is this host's.}
                force:
                  type: boolean
                  description: Without it, a film that is mostly saved but not kept is a `conflict`.
            example: {}
      responses:
        "200": {$ref: "#/components/responses/FilmId"}
        default: *error

  /v1/catalogue:
    get:
      summary: Export one page of the catalogue
      security: *admin
      parameters:
        - {name: after, in: query, description: The previous page's `next`., schema: {type: string}}
        - name: skip_failures
          in: query
          description: Reports a film whose torrent is lost in `failures`, instead of failing.
          schema: {type: boolean}
      responses:
        "200":
          description: Self-contained entries. `next` is null on the last page.
          content:
            application/json:
              schema:
                type: object
                required: [entries, next]
                properties:
                  entries:
                    type: array
                    items:
                      type: object
                      properties:
                        entry: {type: object, description: "The film's replicated state with its fleet's id, which a restore joins into the catalogue."}
                  failures: {type: array, items: {type: string}}
                  next: {type: [string, "null"]}
        default: *error
    post:
      summary: Restore one exported entry
      description: 'With `"adopt_edits": true` added to the entry, a film that this fleet has added by itself and not edited gets its edits.'
      security: *admin
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses:
        "200":
          description: Whether the catalogue lacked the entry, and whether its film has been removed since the export.
          content:
            application/json:
              schema:
                type: object
                required: [film_id, restored, is_removed]
                properties:
                  {film_id: {type: string}, restored: {type: boolean}, is_removed: {type: boolean}, poster_digest: {type: string}}
        default: *error

  /v1/revocation-state:
    get:
      summary: Export one page of the revocations of members, devices and links
      security: *admin
      parameters:
        - {name: skip_failures, in: query, description: "A host that is not current says so in `failures`, instead of failing.", schema: {type: boolean}}
        - {name: after, in: query, description: The previous page's `next`., schema: {type: string}}
      responses:
        "200":
          description: "`next` is null on the last page."
          content:
            application/json:
              schema:
                type: object
                required: [entries, next]
                properties:
                  entries: {type: array, items: {type: object, required: [key, member, revoked_at_s]}}
                  failures: {type: array, items: {type: string}}
                  next: {type: [string, "null"]}
        default: *error
    post:
      summary: Restore exported revocations with their original times
      description: It can be repeated, and undoes no later revocation.
      security: *admin
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [entries], properties: {entries: {type: array, maxItems: 100}}}
            example: {entries: [{key: member-AAAAAAAAAAAA, member: ada, revoked_at_s: 1700000000}]}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: *error

  /v1/hosts:
    get:
      summary: List hosts with their load, in order of address
      description: A host matches if its address contains `query` as typed.
      security: *admin
      parameters:
        - {$ref: "#/components/parameters/Query"}
        - {$ref: "#/components/parameters/Offset"}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 200, default: 50}}
      responses:
        "200":
          description: One page, and the number of matches on all pages.
          content:
            application/json:
              schema:
                type: object
                required: [hosts, total_count]
                additionalProperties: false
                properties:
                  hosts: {type: array, items: {$ref: "#/components/schemas/Host"}}
                  total_count: {type: integer}
        default: *error

  /v1/hosts/{host}:
    delete:
      summary: Stop reporting a lost host
      description: A registered host gets `conflict`. For one that the fleet has never had, the reply's `is_known` is false.
      security: *admin
      parameters: [{name: host, in: path, required: true, schema: {type: string}, example: "10.0.0.9:8080"}]
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: *error

  /v1/hosts/{host}/retire:
    post:
      summary: Start a host's retirement, and read its progress
      description: Repeat it until `is_complete`. The last reachable host that is not draining gets `conflict`.
      security: *admin
      parameters: [{name: host, in: path, required: true, schema: {type: string}, example: "10.0.0.9:8080"}]
      responses:
        "200":
          description: What still depends on the host.
          content:
            application/json:
              schema:
                type: object
                properties:
                  is_complete: {type: boolean}
                  viewer_count: {type: integer}
                  owned_film_count: {type: integer}
                  run_count: {type: integer}
                  uncopied_film_count: {type: integer}
                  uncopied_trash_count: {type: integer}
                  uncopied_torrent_count: {type: integer}
                  uncopied_poster_count: {type: integer}
                  uncopied_segment_count: {type: integer}
                  uncopied_member_shard_count: {type: integer}
                  unpublished_entry_count: {type: integer}
        default: *error

  /v1/health:
    get:
      summary: Read the health of the whole fleet
      description: The hosts' part may be half a second old, and a millisecond more for each host.
      security: *admin
      responses:
        "200":
          description: The operator page's summary.
          content:
            application/json:
              schema:
                type: object
                required: [counts, problems, active_films, lost_hosts]
                additionalProperties: false
                properties:
                  counts:
                    type: object
                    description: >
                      up_hosts, draining_hosts, etcd_connected, viewers, waiting_viewers, films, active_films, preparations;
                      store_used_bytes, store_quota_bytes, store_library_bytes, store_library_reserved_bytes (which
                      adds the space for unfinished downloads and copies), store_library_limit_bytes,
                      store_cache_bytes; the films in each state of `source`, such as kept_films; and the number of
                      problems of each kind. An absent one is 0.
                    additionalProperties: {type: integer}
                  problems:
                    type: array
                    description: >
                      Worst first, and at most 20 of a kind. An entry that stands for several films has their number
                      as its `problem_count`, which is otherwise 1.
                    items: {type: object, required: [kind, severity, host, film, title, cause, waiting_count]}
                  active_films:
                    type: array
                    description: At most 48, by waiting viewers and then by viewers.
                    items: {type: object, required: [film, title, playhead_count, waiting_count]}
                  lost_hosts: {type: array, items: {type: string}}
                  survivable_failures:
                    type: array
                    description: >
                      The losses that every kept film would survive now, the largest first. `counts` has the number of
                      films that would survive each, such as films_surviving_site.
                    items: {enum: [site, rack, two_hosts, host]}
        default: *error

  /v1/servers:
    get:
      summary: Check a token, and list some hosts at which to continue if this one fails
      security: *viewer
      responses:
        "200":
          description: The token's role, and up to six public URLs.
          content:
            application/json:
              schema:
                type: object
                required: [role, server_urls]
                properties: {role: {enum: [viewer, admin]}, server_urls: {type: array, items: {type: string}}}
        default: *error

  /v1/placement:
    get:
      summary: Read this host's runs
      security: *admin
      responses:
        "200":
          description: The body has no progress. It changes only with placement, and when a run is dispatched to a host.
          content: {application/json: {schema: {type: object, required: [encoder_budget, runs]}}}
        default: *error

  /v1/revocations:
    get:
      summary: List the revoked members, the latest first
      security: *admin
      parameters:
        - {$ref: "#/components/parameters/Query"}
        - {$ref: "#/components/parameters/Offset"}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 100}}
      responses:
        "200":
          description: One page, the number of matches on all pages, and the number of revoked links.
          content:
            application/json:
              schema:
                type: object
                required: [revocations, total_count, link_count]
                properties:
                  revocations: {type: array, items: {type: object, required: [key, member, revoked_at_s]}}
        default: *error
    post:
      summary: End a member's access, or one link or viewing
      security: *admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Exactly one of these.
              properties:
                member: {type: string, description: "A `sub` claim. Ends the tokens issued so far, and their viewings and links."}
                link: {type: string, description: "Any URL of the link, viewing or device."}
                key: {type: string, description: A `member_key` or `viewing_key` of GET /v1/viewings.}
            example: {member: ada}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        "202": &unconfirmed
          description: >-
            etcd is unavailable, and `is_confirmed` is false. The revocation is on the disks of this host and of its
            reachable peers, and spreads from there; repeat the request until it gets a 200.
          content: {application/json: {schema: {type: object, required: [is_confirmed]}}}
        default: *error

  /v1/tokens:
    post:
      summary: Issue a viewer token, which admits a revoked member again
      security: *admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [member]
              properties: {member: {type: string}, lifetime_s: {type: number, minimum: 1, default: 86400}}
            example: {member: ada}
      responses:
        "200": {description: The token., content: {application/json: {schema: {type: object, required: [token]}}}}
        default: *error

  /v1/titles:
    get:
      summary: List films and series with the member's progress
      description: A series is one item. An episode is listed by itself if the query matches it and not its series.
      security: *viewer
      parameters:
        - {$ref: "#/components/parameters/Query"}
        - {$ref: "#/components/parameters/Offset"}
        - &title_limit {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 100}}
        - {name: order, in: query, description: "`added` lists the newest first.", schema: {enum: [title, added], default: title}}
        - {name: kind, in: query, schema: {enum: [film, series]}}
      responses:
        "200": {$ref: "#/components/responses/Titles"}
        default: *error

  /v1/series/{series_id}:
    parameters:
      - {name: series_id, in: path, required: true, schema: {type: string}}
    get:
      summary: List a series' episodes in numeric order
      description: The reply also has the members of the series' item, and `next_film_id`, the episode to play.
      security: *viewer
      parameters: [{$ref: "#/components/parameters/Offset"}, *title_limit]
      responses:
        "200": {$ref: "#/components/responses/Titles"}
        default: *error

  /v1/me:
    get:
      summary: Read the member's name and languages
      description: The member is the token's `sub` claim. Without one, this route and those that change anything below it give 403.
      security: *viewer
      responses:
        "200":
          description: The languages are those of the latest choice of tracks in any film.
          content:
            application/json:
              schema:
                type: object
                required: [member, device_id, audio_language, subtitle_language]
                additionalProperties: false
                properties:
                  member: {type: string}
                  device_id: {type: [string, "null"], description: For the token of a paired browser.}
                  audio_language: {type: [string, "null"]}
                  subtitle_language: {type: [string, "null"], description: A language tag or `off`.}
        default: *error

  /v1/me/continue:
    get:
      summary: List the films that the member has begun, and the episode to go on with in each series, the latest first
      security: *viewer
      parameters: [{$ref: "#/components/parameters/Offset"}, *title_limit]
      responses:
        "200": {$ref: "#/components/responses/Titles"}
        default: *error

  /v1/me/films/{film_id}:
    parameters:
      - {$ref: "#/components/parameters/FilmId"}
    get:
      summary: Read a film with the member's progress
      security: *viewer
      responses:
        "200": &film_progress
          description: The film's item, with `next_episode` (an item or null) and `is_progress_known`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Title"}}}
        default: *error
    put:
      summary: Set a position, a watched mark or tracks
      description: Hosts record the positions of viewings and links by themselves. A track also sets the member's language.
      security: *viewer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                position_s: {type: number, minimum: 0, description: 0 takes the film out of /v1/me/continue.}
                is_watched: {type: boolean, description: True also sets the position to 0.}
                audio_track: {type: string}
                subtitle_track: {type: string, description: A track or `off`.}
                only_if_absent: {type: boolean, description: "The values lose to every other write, earlier or later."}
            example: {position_s: 60, subtitle_track: "off"}
      responses:
        "200": *film_progress
        default: *error

  /v1/me/devices:
    get:
      summary: List the member's devices, the oldest first
      security: *viewer
      responses:
        "200":
          description: The devices that have access.
          content:
            application/json:
              schema:
                type: object
                required: [devices]
                properties: {devices: {type: array, items: {$ref: "#/components/schemas/Device"}}}
        default: *error
    post:
      summary: Make a URL for Kodi, VLC, Infuse or Stremio
      description: devices.md describes what is below that URL. A paired browser's token, or one for a single film, gets 403.
      security: *viewer
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                name: {type: string, default: Player, description: It is cut to 100 bytes.}
                rendition: {type: string, default: original, description: "`original`, `auto`, `source`, or a height such as `720p`."}
                request_id: &request_id {type: string, maxLength: 100, description: A random text. A request that is repeated with it adds no second device.}
            example: {name: Kodi}
      responses:
        "200": &device
          description: The device. Only the reply that makes a URL has it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Device"}}}
        default: *error

  /v1/me/devices/{device_id}:
    parameters:
      - {name: device_id, in: path, required: true, schema: {type: string}}
    delete:
      summary: End a device's URL or token, with its viewings and links
      description: A paired browser may remove only itself.
      security: *viewer
      responses:
        "200": {$ref: "#/components/responses/Object"}
        "202": {description: Hosts have the removal and etcd does not yet., content: {application/json: {}}}
        default: *error

  /v1/pairings:
    post:
      summary: Get a code for a browser to show
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {name: {type: string, default: Browser}}}
            example: {name: Living room}
      responses:
        "200":
          description: The browser shows `code` and keeps `secret`.
          content:
            application/json:
              schema:
                type: object
                required: [code, secret, expires_in_s]
                properties: {code: {type: string}, secret: {type: string}, expires_in_s: {type: number}}
        default: *error

  /v1/pairings/poll:
    post:
      summary: Wait up to 5 s for the approval of a code
      description: After a 404, the browser begins a new pairing.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [secret], properties: {secret: {type: string}}}
      responses:
        "200":
          description: Once it is approved, the browser's viewer token, which lasts ten years.
          content:
            application/json:
              schema:
                type: object
                required: [state]
                properties: {state: {enum: [pending, approved]}, token: {type: string}, device_id: {type: string}}
        default: *error

  /v1/pairings/approve:
    post:
      summary: Sign in the browser that shows a code
      description: A wrong, expired or used code gets 404, and too many of those 429.
      security: *viewer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [code]
              properties:
                code: {type: string, description: "Case, spaces and dashes are ignored."}
                name: {type: string, description: Replaces the browser's own.}
                request_id: *request_id
      responses:
        "200": *device
        default: *error

  /v1/member-state:
    get:
      summary: Export a page of the members' progress and devices
      security: *admin
      parameters:
        - {name: after, in: query, description: The `next` of the previous page., schema: {type: string}}
        - {name: skip_failures, in: query, description: "Names an unreadable shard in `failures`, instead of failing.", schema: {type: boolean}}
      responses:
        "200":
          description: A page may be empty. The last has no `next`.
          content:
            application/json:
              schema: &member_state
                type: object
                required: [entries]
                properties:
                  entries:
                    type: array
                    items: {type: object, required: [fields], properties: {key: {type: string}, fields: {type: string}}}
                  failures: {type: array, items: {type: string}}
                  next: {type: [string, "null"]}
        default: *error
    post:
      summary: Join exported entries into the members' state
      description: It undoes no later change. Removals of devices are revocations, so restore those first.
      security: *admin
      requestBody:
        required: true
        content:
          application/json:
            schema: *member_state
            example: {entries: []}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: *error

  /v1/viewings:
    get:
      summary: List who is watching what, in the whole fleet
      description: "`query` matches names and titles, and also a whole film id or info hash."
      security: *admin
      parameters: [{$ref: "#/components/parameters/Query"}]
      responses:
        "200":
          description: Up to 100 viewings, the shared ones first and then by member, and the number of all matches.
          content:
            application/json:
              schema:
                type: object
                required: [viewings, total_count, unreachable_host_count]
                properties:
                  viewings:
                    type: array
                    items:
                      type: object
                      required: [member, member_key, viewing_key, film, title, host, is_link, state, rendition,
                                 position_s, address_count, client_address, expires_at_s, is_shared]
        default: *error
    post:
      summary: Open a viewing
      description: The request is held while the film is being indexed.
      security: *viewer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [film_id]
              properties:
                film_id: {type: string}
                position_s: {type: number, minimum: 0, default: 0}
                min_s: {type: number, description: "With `max_s`, the range of an approximate start; see seek-point."}
                max_s: {type: number}
                rendition:
                  type: string
                  description: A video rendition; the highest of the ladder by default. A plain link also takes `auto`, its default.
                plain: {type: boolean, default: false, description: Opens a plain link that needs no statements.}
                original:
                  type: boolean
                  default: false
                  description: Opens a link to the film's own file. It excludes `rendition`.
                include_timeline: {type: boolean, default: false}
                has_played:
                  type: boolean
                  default: false
                  description: The viewing replaces one that has stated `playing` or `paused`, and so is admitted as an established one.
      responses:
        "200":
          description: The viewing, in state `waiting` with sequence 0.
          content:
            application/json:
              schema:
                type: object
                required: [viewing_id, viewer_key, generation, base_urls, position_s]
                additionalProperties: false
                properties:
                  viewing_id: {type: string, description: The viewing's credential.}
                  viewer_key: {type: string, description: Names the viewing in logs and on the operator page.}
                  generation: {type: integer}
                  base_urls: {type: array, minItems: 1, items: {type: string}, description: The preferred host first.}
                  position_s: {type: number, description: Where the viewing starts.}
                  is_kept: {type: boolean, description: "With `include_timeline`. The library has had the whole film."}
                  timeline:
                    type: object
                    description: With `include_timeline`. It says the same as a media playlist.
                    required: [frame_duration_s, intervals, has_seek_points]
                    properties:
                      frame_duration_s: {type: number}
                      intervals:
                        type: array
                        description: The frame count of each segment, grouped by keyframe interval.
                        items: {type: array, items: {type: integer}}
                      has_seek_points: {type: boolean, description: Whether each interval begins at a seek point.}
                  playlist_url: {type: string, description: The plain link.}
                  m3u_url: {type: string, description: An .m3u file with either link.}
                  file_url: {type: string, description: The link to the film's own file.}
                  size_bytes: {type: integer, description: The size of that file.}
                  subtitle_urls: {type: array, items: {type: string}, description: The subtitle files beside it.}
                  file_tracks:
                    type: array
                    items: {type: string}
                    description: The ids of the tracks in those files, in the order in which a player numbers them.
        default: *error

  /v1/viewings/{viewing_id}:
    parameters: &viewing [{$ref: "#/components/parameters/ViewingId"}]
    delete:
      summary: Close a viewing, or revoke a link
      responses:
        "200": {$ref: "#/components/responses/Object"}
        "202": *unconfirmed
        default: *error

  /v1/viewings/{viewing_id}/playhead:
    parameters: *viewing
    put:
      summary: Make a statement
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Statement"}
            example: {generation: 1, sequence: 1, position_s: 0, state: playing, rate: 1, rendition: 360p}
      responses:
        "200":
          description: A majority of the viewing's hosts has this statement or a newer one.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                properties:
                  restate_token: {type: string}
                  should_reopen: {const: true, description: Most of the viewing's hosts are leaving the fleet.}
        default: *error

  /v1/viewings/{viewing_id}/seek-point:
    parameters: *viewing
    get:
      summary: Find the cheapest start in a range
      description: It steers nothing. The range must contain `position_s`, and may cover at most 600 s of the film.
      parameters:
        - {name: rendition, in: query, required: true, schema: {type: string}, example: 360p}
        - {name: position_s, in: query, required: true, schema: {type: number, minimum: 0}, example: 100}
        - {name: min_s, in: query, schema: {type: number}, description: The default is `position_s`., example: 90}
        - {name: max_s, in: query, schema: {type: number}, description: The default is `position_s`., example: 110}
      responses:
        "200":
          description: The start of a seek point, or `position_s` if the range has none.
          content:
            application/json:
              schema:
                type: object
                required: [position_s, index]
                additionalProperties: false
                properties:
                  position_s: {type: number}
                  index: {type: integer, description: The segment that contains it.}
        default: *error

  /v1/viewings/{viewing_id}/status:
    parameters: *viewing
    get:
      summary: Learn why the player waits
      responses:
        "200":
          description: The state of the video segment at the playhead.
          content:
            application/json:
              schema:
                type: object
                required: [reason, peer_count, throughput_ratio]
                properties:
                  reason: {type: string, description: "`ready`, `downloading`, `swarm_choked`, `encoding`, `queued` or an error code."}
                  peer_count: {type: integer}
                  throughput_ratio: {type: [number, "null"], description: The swarm's throughput over the bitrate.}
                  available_renditions:
                    type: array
                    items: {type: string}
                    description: Present if the encoder cannot keep up with the stated rendition and rate. These can.
        default: *error

  /v1/viewings/{viewing_id}/master.m3u8:
    parameters: *viewing
    get:
      summary: Read the multivariant playlist
      description: In a plain link, FFmpeg, mpv and Debian's Kodi get a DASH manifest of the same segments.
      parameters:
        - &start {name: start_ms, in: query, description: Where playback starts., schema: {type: integer, minimum: 0}}
        - &only_audio {name: audio, in: query, description: The only audio track that is listed., schema: {type: string}}
        - &link_audio {name: default_audio, in: query, description: The default audio track., schema: {type: string}}
        - &link_subtitles
          name: default_subtitles
          in: query
          description: The default subtitle track, or `off`. A plain link burns a bitmap track into its transcodes.
          schema: {type: string}
        - {name: redirected, in: query, description: Gives a DASH manifest an absolute base URL., schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        default: *error

  /v1/viewings/{viewing_id}/steering.json:
    parameters: *viewing
    get:
      summary: Get the HLS content steering manifest that a link's master playlist names
      parameters:
        - {name: hosts, in: query, required: true, description: The host of each pathway., schema: {type: string}, example: "10.0.0.7:8080,10.0.0.8:8080"}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: *error

  /v1/viewings/{viewing_id}/gap.vtt:
    parameters: *viewing
    get:
      summary: Get a subtitle file without cues
      description: A plain link redirects here when a subtitle segment is so late that it would delay the picture.
      responses:
        "200": {description: The file., content: {text/vtt: {}}}
        default: *error

  /v1/viewings/{viewing_id}/gap.m4s:
    parameters: *viewing
    get:
      summary: Get a media segment without samples, or with silence
      description: A plain link redirects here for damaged audio, and VLC also for damaged video. The redirect's body has the error.
      parameters:
        - {name: audio_index, in: query, description: The audio segment that silence replaces., schema: {type: integer, minimum: 0}}
      responses:
        "200": {description: The segment., content: {video/mp4: {}}}
        default: *error

  /v1/viewings/{viewing_id}/fonts:
    parameters: *viewing
    get:
      summary: Get the fonts of the film's styled subtitles
      description: The request is held like one for a segment.
      responses:
        "200":
          description: Each font file follows its size, a big-endian integer of 32 bits, which may be 0.
          content: {application/octet-stream: {}}
        default: *error

  /v1/viewings/{viewing_id}/film.m3u:
    parameters: *viewing
    get:
      summary: Download a plain link as an .m3u file
      parameters: [*start, *only_audio, *link_audio, *link_subtitles]
      responses:
        "200": {description: The film's title and the link., content: {audio/x-mpegurl: {}}}
        default: *error

  /v1/viewings/{viewing_id}/original.m3u:
    parameters: *viewing
    get:
      summary: Download a link to the film's own file as an .m3u file
      parameters:
        - *start
        - {name: default_audio, in: query, schema: {type: string}, description: The track that VLC selects.}
        - {name: default_subtitles, in: query, schema: {type: string}, description: "The same, or `off`."}
      responses:
        "200": {description: The film's title and the link., content: {audio/x-mpegurl: {}}}
        default: *error

  /v1/viewings/{viewing_id}/original/{name}:
    parameters:
      - {$ref: "#/components/parameters/ViewingId"}
      - {name: name, in: path, required: true, schema: {type: string}, example: synthetic.mkv}
    get:
      summary: Read the film's own file, or a subtitle file beside it
      responses:
        "200": {description: The file., content: {application/octet-stream: {}}}
        "206": {description: The requested range., content: {application/octet-stream: {}}}
        "307": {description: The first byte is still missing. It redirects to the same URL.}
        default: *error

  /v1/viewings/{viewing_id}/{rendition}/index.m3u8:
    parameters: &rendition [{$ref: "#/components/parameters/ViewingId"}, {$ref: "#/components/parameters/Rendition"}]
    get:
      summary: Read a media playlist
      parameters:
        - {name: keyframes, in: query, description: Asks for a plain link's I-frame playlist., schema: {type: integer, enum: [1]}}
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        default: *error

  /v1/viewings/{viewing_id}/{rendition}/init.mp4:
    parameters: *rendition
    get:
      summary: Read the init segment of a video or audio rendition
      responses:
        "200": {$ref: "#/components/responses/Media"}
        "206": {$ref: "#/components/responses/Media"}
        default: *error

  /v1/viewings/{viewing_id}/{rendition}/{segment}:
    parameters: *rendition
    get:
      summary: Read a segment
      description: The request is held if the segment is planned but not saved yet.
      parameters:
        - name: segment
          in: path
          required: true
          description: >-
            The index, counted from 0, and `.m4s`, or `.vtt` for subtitles. In a plain link, `source` has whole keyframe
            intervals, as `interval-N.m4s`, which may redirect to `interval-M-N.m4s` with the pre-roll from interval M.
            For FFmpeg and mpv it may be `interval-M-N-from-S.m4s`, whose segments before S are decoded but not shown.
            After the film has moved to another profile, a link's requests redirect to a successor id, where the name
            may be `span-FIRST-LAST.m4s`.
            `keyframe-N.m4s` has only the first frame of segment N, and `cues-N.m4s` has subtitles in Matroska, for DASH.
          schema: {type: string}
          example: 0.m4s
        - name: generation
          in: query
          description: Required, except in a plain link.
          schema: {type: integer, minimum: 0}
          example: 1
        - name: stream
          in: query
          description: >-
            If true, a transcode or its default audio that is still being encoded may be sent fragment by fragment, with
            the header `Playhead-Streamed`. That body ends regularly only if it is the whole saved segment. It is ignored
            with a range and in a plain link.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/Media"}
        "206": {$ref: "#/components/responses/Media"}
        "307": {description: The `hold_timeout` of a plain link. It redirects to the same URL.}
        default: *error

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, bearerFormat: JWT}

  parameters:
    FilmId: {name: film_id, in: path, required: true, schema: {type: string}}
    ViewingId: {name: viewing_id, in: path, required: true, schema: {type: string}}
    Rendition: {name: rendition, in: path, required: true, schema: {type: string}, example: 360p}
    Offset: {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
    Query:
      name: query
      in: query
      description: Words that the film's title, the member's name or the host's address must all contain, ignoring case and accents.
      schema: {type: string}

  responses:
    Error:
      description: A 503 with Retry-After if it is retryable, and otherwise a 4xx.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Object: {description: Success., content: {application/json: {schema: {type: object}}}}
    FilmId:
      description: The change is durable.
      content: {application/json: {schema: {type: object, required: [film_id], properties: {film_id: {type: string}}}}}
    Titles:
      description: One page. If the member's state is unreachable, `is_progress_known` is false and the items have none.
      content:
        application/json:
          schema:
            type: object
            required: [items, total_count, is_progress_known]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/Title"}}
              total_count: {type: integer}
              is_progress_known: {type: boolean}
    Playlist: {description: Its URIs are relative., content: {application/vnd.apple.mpegurl: {}}}
    Media: {description: The whole object or the requested range., content: {video/mp4: {}, audio/mp4: {}, text/vtt: {}}}

  schemas:
    Error:
      type: object
      required: [error, retryable, message]
      properties:
        error: {type: string}
        retryable: {type: boolean}
        message: {type: string}
        restate_token: {type: string, description: With `restate_required`.}
        should_reopen: {const: true, description: "With `no_quorum`, if most of the viewing's hosts have left the fleet."}
        reason: {enum: [profile_changed, partition, member_revoked, link_revoked, device_removed, device_expired, incomplete_file, stream_limit, expired, secret_retired, too_many_devices, too_many_removals, too_many_wrong_codes]}
        available_renditions: {type: array, items: {type: string}, description: With `over_capacity`.}

    Statement:
      type: object
      required: [generation, sequence, position_s, state, rendition]
      properties:
        generation: {type: integer, minimum: 0, description: Raised with each seek or switch. At least 1 with `restate_token`.}
        sequence: {type: integer, minimum: 0, description: Raised with each statement.}
        position_s: {type: number, minimum: 0, description: At most 1 s past the film's end.}
        state: {enum: [playing, paused, waiting]}
        rate: {type: number, minimum: 0, maximum: 16, default: 1, description: At least 1/16 while playing.}
        rendition: {type: string, description: A video rendition.}
        needed_from_s: {type: [number, "null"], minimum: 0, description: Where the rendition takes over in a switch.}
        paused_for_s: {type: [number, "null"], minimum: 0, maximum: 86400, description: "For a pause that an outage has delayed, its age. It then replaces no position that the member has stored since."}
        restate_token: {type: [string, "null"], description: The latest one that the viewer has received.}

    Film:
      type: object
      description: The members from duration_s on are present in state `ready`.
      required: [film_id, state, title, profile]
      additionalProperties: false
      properties:
        film_id: {type: string}
        state: {enum: [indexing, ready, failed]}
        title: {type: string}
        year: {type: integer, description: "Like the next five members, it is absent if it is unknown."}
        synopsis: {type: string}
        external_ids:
          type: object
          description: By provider, such as imdb, tmdb and tvdb. An episode has the ids of its series.
          additionalProperties: {type: string}
        series: {type: string}
        season: {type: integer}
        episode: {type: integer}
        profile: {type: string}
        failure: {$ref: "#/components/schemas/Error"}
        preparation:
          type: object
          description: Present while the film is being prepared, or after that has failed.
          required: [renditions, failure]
          properties:
            renditions: {type: array, items: {type: string}, description: Empty for every video rendition.}
            failure: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/Error"}]}
        prepared_renditions: {type: array, items: {type: string}, description: For an admin. Only a reserve for new segments is evicted later.}
        is_upload: {type: boolean, description: "For an admin. The film has no swarm, so it cannot be released."}
        is_released: {type: boolean, description: For an admin.}
        source:
          type: [object, "null"]
          description: For an admin, what the library holds of the film. Null if the film's owner does not answer.
          required: [state, size_bytes, stored_bytes, copy_count, reason, is_at_risk]
          properties:
            state: {enum: [fetching, kept, degraded, incomplete, not_kept]}
            size_bytes: {type: integer, description: With the files beside the film; 0 until it is indexed.}
            stored_bytes: {type: integer}
            copy_count: {type: integer, description: That of the chunk with the fewest copies.}
            reason: {type: string, description: Why the state is not `kept`.}
            is_at_risk: {type: boolean, description: The film is a problem in /v1/health.}
        indexing:
          type: object
          description: Why the film is still in state `indexing`.
          required: [reason, peer_count, message, detail]
          properties:
            reason: {enum: [queued, uploading, connecting, no_peers, choked, dead, downloading, no_owner]}
            peer_count: {type: integer}
            message: {type: string}
            detail: {type: string, description: Why peers may be missing. Empty for a viewer token.}
        duration_s: {type: number}
        segment_duration_s: {type: number}
        segment_count: {type: integer}
        index_state:
          type: string
          enum: [sampled, confirmed, corrected]
          description: The outcome of the scan of the whole file. A correction can change the timeline and the tracks.
        poster_url: {type: string, description: A path on any host.}
        thumbnails:
          type: object
          description: >
            Present for a kept film that can be transcoded. Picture `n` shows a keyframe near the `n`th interval. The
            sheets hold the pictures in order, row by row.
          required: [url_template, interval_s, count, column_count, row_count, width, height]
          properties:
            url_template: {type: string, description: "A path on any host, with `{sheet}` for the sheet's index."}
            interval_s: {type: number}
            count: {type: integer}
            column_count: {type: integer}
            row_count: {type: integer}
            width: {type: integer, description: Of one picture; at most 240.}
            height: {type: integer, description: Of one picture; at most 136.}
        release:
          type: object
          description: What distinguishes the releases of one film. A member is empty if it is unknown.
          required: [resolution, hdr, sound, label]
          properties:
            resolution: {type: string, description: Such as 2160p.}
            hdr: {enum: ["", HDR10, HLG, Dolby Vision]}
            sound: {type: string, description: "The best that a player can receive: Stereo, a layout such as 5.1, or Atmos."}
            label: {type: string, description: The three together.}
        renditions: {type: array, items: {$ref: "#/components/schemas/Rendition"}, description: The highest first.}
        tracks: {type: array, items: {$ref: "#/components/schemas/Rendition"}, description: Stereo audio and subtitles.}
        alternate_audio:
          type: array
          items: {$ref: "#/components/schemas/Rendition"}
          description: For some audio tracks, a copy or a 5.1 transcode. A player that decodes it may request it instead.
        chapters:
          type: array
          items: {type: object, properties: {start_s: {type: number}, title: {type: string}}}

    Title:
      oneOf:
        - type: object
          description: A film or an episode. It also has all members of Film.
          required: [kind, film_id, title, added_at_s, position_s, is_watched, audio_track, subtitle_track]
          properties:
            kind: {const: film}
            added_at_s: {type: integer}
            position_s: {type: number}
            is_watched: {type: boolean}
            audio_track: {type: [string, "null"], description: "The member's choice in this film, or else by language. Null for the default."}
            subtitle_track: {type: [string, "null"], description: "The same, or `off`."}
            series_id: {type: string, description: "For an episode, as are series_title, season and episode."}
            series_title: {type: string}
        - type: object
          required: [kind, series_id, title, poster_film_id, added_at_s, episode_count, watched_count]
          properties:
            kind: {const: series}
            added_at_s: {type: integer, description: That of its latest episode.}

    Device:
      type: object
      required: [device_id, name, kind, created_at_s]
      additionalProperties: false
      properties:
        device_id: {type: string}
        name: {type: string}
        kind: {enum: [browser, player]}
        created_at_s: {type: integer}
        url: {type: string, description: The root of the WebDAV tree.}
        webdav_url: {type: string, description: The same in Kodi's form.}
        playlist_url: {type: string, description: The same for VLC.}
        manifest_url: {type: string, description: The Stremio add-on.}
        stremio_url: {type: string, description: A link that installs it.}

    Rendition:
      type: object
      required: [id, kind, bits_per_second, codecs, width, height, language, name, is_default]
      properties:
        id: {type: string}
        kind: {enum: [video, audio, subtitles]}
        bits_per_second: {type: integer}
        codecs: {type: string}
        width: {type: integer}
        height: {type: integer}
        language: {type: string}
        name: {type: string}
        is_default: {type: boolean}
        is_forced: {type: boolean}
        is_hearing_impaired: {type: boolean}
        is_visual_impaired: {type: boolean}
        is_commentary: {type: boolean}
        is_bitmap: {type: boolean, description: The cues of these subtitles are images.}
        is_full_range: {type: boolean, description: "The samples of this video span 0 to 255, which Firefox shows wrongly."}
        video_range: {enum: [SDR, PQ, HLG]}
        supplemental_codecs: {type: string, description: "As in HLS, for Dolby Vision 8 and HDR10+; otherwise empty."}
        has_recovery_points: {type: boolean, description: "H.264 with open GOPs, in which Chromium cannot seek."}
        channel_count: {type: integer, description: Of audio.}
        audio_object_count: {type: integer, description: Above 0 for E-AC-3 with Dolby Atmos.}
        stereo_rendition: {type: string, description: "In `alternate_audio`, the id of the same track in `tracks`."}
        is_copied_audio: {type: boolean, description: "These are the film's own audio frames."}
        is_styled: {type: boolean, description: The segments of these subtitles also carry their ASS events.}
        label: {type: string, description: For a menu of audio or subtitle tracks; distinct within a kind.}
        language_tag: {type: string, description: An audio or subtitle track's language in BCP 47; empty if unknown.}

    Videos:
      type: array
      description: In order of path. It is empty until the metadata of a magnet link has arrived.
      items:
        type: object
        required: [file_index, path, size, title, film_id]
        properties:
          file_index: {type: integer}
          path: {type: string}
          size: {type: integer}
          title: {type: string}
          film_id: {type: [string, "null"], description: Null unless the file is in the catalogue.}

    Host:
      type: object
      oneOf:
        - required: [host, public_url, profile, is_draining, viewing_count, held_request_count, load, films, store, etcd]
        - required: [host, error]
          properties: {error: {$ref: "#/components/schemas/Error"}}
