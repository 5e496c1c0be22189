# Prometheus alert rules for a tidecast site. Scrape the post and each spare under the job "tidecast".
# docs/operating/alerts.md says how to set them up.
groups:
  - name: tidecast
    rules:
      - alert: TidecastNodeDown
        expr: up{job="tidecast"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start its node again."

      - alert: TidecastNoPostIsAccepting
        expr: absent(tidecast_accepting == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No post is taking updates. Run tidecast status on the post to see why, or promote a spare."

      - alert: TidecastCallIsUnseen
        expr: tidecast_unseen_call_info == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Nobody has marked an SOS from {{ $labels.crew }} as seen. Open the dispatcher's screen, or run tidecast sos on the post."

      - alert: TidecastCallsAreInDoubt
        expr: tidecast_calls_in_doubt == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} may not know of every SOS. Watch the dispatcher's screen, and ask by voice radio."

      # Another post may be accepting out of reach, so the node will not go on by itself without these.
      - alert: TidecastWaitsForMembers
        expr: tidecast_awaited_info == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.instance }} takes no updates, and waits {{ with $labels.members }}for {{ . }}, or {{ end }}for tidecast promote.
            If another post is still accepting, promoting gives one number to two updates.

      # Each listed spare or tablet says so, so one alert stands for all.
      - alert: TidecastPostIsSilent
        expr: >-
          count by (post) (tidecast_post_info and on (instance) tidecast_post_contact{contact="silent"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The command post, {{ $labels.post }}, is silent, and no spare has taken over. Start it again, or promote a spare once you know that it has stopped."

      - alert: TidecastNodeIsCutOff
        expr: tidecast_post_contact{contact=~"cut off|lost"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears no post. Check that the post is running. If it is, move the node, or send a relay."

      - alert: TidecastPostHasChanged
        expr: tidecast_post_changed_seconds < 900 and on (instance) tidecast_accepting == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.post }} has taken over as the command post. Look to the post before it, and keep a spare running."

      - alert: TidecastTwoPosts
        expr: count by (site) (tidecast_node_info{state="accepting"}) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Two posts are taking updates, each for part of the site. Link them, or stop one."

      # Every tablet repeats the post's figure, so one alert stands for all.
      - alert: TidecastUpdatesAreWaiting
        expr: max(tidecast_post_wait_seconds and on (instance) tidecast_node_info{role="post"}) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Updates wait {{ $value | humanizeDuration }} before they are sent. Publish less, or strengthen the narrowest link."

      - alert: TidecastTabletsAreSilent
        expr: tidecast_tablets{state="silent"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Tablets that have stopped reporting: {{ $value }}. The live page names them."

      # A post that has restarted counts a dead tablet here, and not as silent.
      - alert: TidecastTabletsAreUnheard
        expr: tidecast_tablets{state="unheard"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Tablets not heard from since the post started: {{ $value }}. The live page names them."

      - alert: TidecastManyTabletsAreMissing
        expr: >-
          sum by (instance) (tidecast_tablets{state=~"silent|unheard"})
          > 0.25 * sum by (instance) (tidecast_tablets{state!~"revoked|off"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over a quarter of the tablets are missing: {{ $value }}. Look for a relay that has stopped."

      - alert: TidecastTabletsAreBehind
        expr: tidecast_tablets{state="behind"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Tablets that are behind the stream: {{ $value }}. The live page says what holds them back."

      - alert: TidecastTabletsAreInTrouble
        expr: tidecast_tablets{state="trouble"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Tablets with a full disk or another fault: {{ $value }}. The live page names each fault."

      - alert: TidecastNodeIsStale
        expr: >-
          tidecast_stale_seconds > 60 and on (instance) tidecast_node_info{role!="post"}
          unless on (instance) tidecast_post_contact{contact="silent"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} was last up to date {{ $value | humanizeDuration }} ago. Check its links."

      - alert: TidecastDiskIsFailing
        expr: tidecast_disk_trouble == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing. Free some space, or replace it."

      # Tablets make room by themselves. A post and a spare keep everything.
      - alert: TidecastDiskIsFilling
        expr: >-
          (tidecast_disk_free_bytes < 256 * 2^20 or predict_linear(tidecast_disk_free_bytes[1h], 6 * 3600) < 0)
          and on (instance) tidecast_node_info{role!="tablet"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be full within six hours. Free some space."

      - alert: TidecastHasWarnings
        expr: tidecast_site_warnings > 0 or tidecast_warnings > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has warnings. Run tidecast status there to read them."
