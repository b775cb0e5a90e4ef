package dev.pmesh.redis.internal;

import com.google.common.base.Ascii;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks one connection's commands as they are given, on their callers' threads. It keeps those of
 * a transaction until EXEC.
 */
final class Session {
  private static final byte[] OK = Reply.of("OK");
  private static final byte[][] UNWATCH = {Reply.of("UNWATCH")};
  private static final Pattern COMMAND = Pattern.compile("[A-Z][A-Z._]{0,31}");

  private final Keyspaces keyspaces;
  private final List<byte[]> watched = new ArrayList<>();
  private volatile @Nullable List<KeyCall> queued;

  /** What EXEC is to answer, if a command could not be queued. */
  private @Nullable Object spoilt;

  Session(Keyspaces keyspaces) {
    this.keyspaces = keyspaces;
  }

  static String word(byte[] argument) {
    return Ascii.toUpperCase(Reply.text(argument));
  }

  static RefusedException untraceable(Keyspaces keyspaces, String what) {
    return keyspaces.boundary.refusal(
        RefusedException.Reason.UNTRACEABLE, "Redis's " + what + " is not supported");
  }

  boolean isInTransaction() {
    return queued != null;
  }

  /** A call that is denied, or that needs no server, comes back finished. */
  Call begin(byte[][] arguments) {
    String name = word(arguments[0]);
    try {
      Command command = Command.named(name);
      if (command == null || queued != null) {
        return beginOther(name, command, arguments);
      }
      KeyCall call = new KeyCall(keyspaces, keyspaces.boundary.zone(), name, command, arguments);
      call.plan();
      return call;
    } catch (KeyCall.Malformed malformed) {
      return Call.answered(new Reply.Failure(String.valueOf(malformed.getMessage())));
    } catch (Denied | RefusedException denied) {
      return Call.answered(denied);
    }
  }

  private synchronized Call beginOther(String name, @Nullable Command command, byte[][] arguments) {
    List<KeyCall> open = queued;
    return switch (name) {
      case "MULTI" -> {
        if (open != null) {
          yield Call.answered(new Reply.Failure("ERR MULTI calls can not be nested"));
        }
        queued = new ArrayList<>();
        spoilt = null;
        yield Call.answered(OK);
      }
      case "EXEC", "DISCARD" ->
          open == null
              ? Call.answered(new Reply.Failure("ERR " + name + " without MULTI"))
              : end(open, name.equals("EXEC"));
      case "WATCH" ->
          open == null
              ? watch(arguments)
              : Call.answered(new Reply.Failure("ERR WATCH inside MULTI is not allowed"));
      default ->
          open == null ? withoutKeys(name, arguments) : queue(open, name, command, arguments);
    };
  }

  private Call withoutKeys(String name, byte[][] arguments) {
    String first = arguments.length > 1 ? word(arguments[1]) : "";
    boolean noData =
        switch (name) {
          case "AUTH", "SELECT", "QUIT", "TIME", "WAIT", "READONLY", "UNWATCH" -> true;
          case "PING" -> arguments.length == 1;
          case "HELLO" -> first.isEmpty() || first.equals("2");
          case "CLIENT" -> first.equals("SETNAME") || first.equals("SETINFO");
          case "INFO" -> arguments.length == 2 && first.equals("SERVER");
          default -> false;
        };
    if (name.equals("UNWATCH")) {
      watched.clear();
    }
    if (noData) {
      return new Call(null, arguments);
    } else if (name.equals("KEYS") || name.equals("SCAN") || name.equals("INFO")) {
      return new Listing(keyspaces, keyspaces.boundary.zone(), name, arguments);
    }
    throw untraceable(keyspaces, named(name));
  }

  /** An argument that was taken for a command may be anything, and is not repeated. */
  private static String named(String name) {
    return COMMAND.matcher(name).matches() ? name : "unknown command";
  }

  private Call watch(byte[][] arguments) {
    Zone zone = keyspaces.boundary.zone();
    List<byte[]> keys = Arrays.asList(arguments).subList(1, arguments.length);
    for (byte[] key : keys) {
      Item asked = KeyItem.of(key).absent();
      Denied.unless(keyspaces.of(zone, key).ask(zone, asked));
    }
    watched.addAll(keys);
    return new Call(null, arguments);
  }

  /** As in Redis, a command that cannot be queued spoils its transaction. */
  private Call queue(
      List<KeyCall> open, String name, @Nullable Command command, byte[][] arguments) {
    try {
      if (command == null) {
        throw untraceable(keyspaces, named(name) + " in a transaction");
      }
      KeyCall call = new KeyCall(keyspaces, keyspaces.boundary.zone(), name, command, arguments);
      if (!call.fitsTheScript()) {
        throw untraceable(keyspaces, name + " with so many keys in a transaction");
      }
      open.add(call);
      return Call.answered(Reply.of("QUEUED"));
    } catch (RuntimeException e) {
      String aborted = "EXECABORT Transaction discarded because of previous errors.";
      spoilt = e instanceof KeyCall.Malformed ? new Reply.Failure(aborted) : e;
      throw e;
    }
  }

  private Call end(List<KeyCall> open, boolean commits) {
    List<byte[]> exists = new ArrayList<>(watched);
    queued = null;
    watched.clear();
    Object instead = commits ? spoilt : OK;
    if (instead != null) {
      return unwatching(!exists.isEmpty(), instead);
    }
    try {
      Zone zone = keyspaces.boundary.zone();
      Transaction whole = new Transaction(zone, exists.isEmpty() ? null : read(zone, exists), open);
      if (exists.isEmpty()) {
        whole.plan();
      }
      return whole;
    } catch (Denied | RefusedException denied) {
      return unwatching(!exists.isEmpty(), denied);
    }
  }

  private KeyCall read(Zone zone, List<byte[]> keys) {
    List<byte[]> exists = new ArrayList<>(List.of(Reply.of("EXISTS")));
    exists.addAll(keys);
    Command command = new Command(Command.Way.READ, Command.Keys.ALL, false);
    return new KeyCall(keyspaces, zone, "WATCH", command, exists.toArray(byte[][]::new));
  }

  private static Call unwatching(boolean watches, Object outcome) {
    if (!watches) {
      return Call.answered(outcome);
    }
    return new Call(null, UNWATCH) {
      @Override
      Object check(Object reply) {
        return outcome;
      }
    };
  }
}
