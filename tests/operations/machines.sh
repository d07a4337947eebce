# Stand-ins for ssh and systemctl, where every machine is this one. Units are in $UNITS.

ssh() { shift; (eval "$*"); }

systemctl() {
  local verb=$1 unit
  shift
  for unit in "$@"; do
    case "$verb $unit" in
      *" --now") verb=${verb/enable/start} && verb=${verb/disable/stop} ;;
      start*) start_unit "$unit" ;;
      stop*) stop_unit "$unit" ;;
      restart*) stop_unit "$unit" && start_unit "$unit" ;;
    esac || return
  done
}

is_running() { [[ $(cat "/proc/$1/cmdline" 2> /dev/null | tr '\0' ' ') == *"$2"* ]]; }

start_unit() {
  [[ -f $UNITS/$1.pid ]] && return
  sed -n 's/^ExecStartPre=+//p' "$UNITS/$1" | sh -e || return
  $(sed -n 's/^ExecStart=//p' "$UNITS/$1") < /dev/null >> "$UNITS/$1.log" 2>&1 &
  echo $! > "$UNITS/$1.pid"
}

stop_unit() {
  [[ -f $UNITS/$1.pid ]] || return 0
  local pid=$(< "$UNITS/$1.pid")
  is_running "$pid" " serve " && kill "$pid"
  while is_running "$pid" " serve "; do sleep 0.05; done
  rm "$UNITS/$1.pid"
}
