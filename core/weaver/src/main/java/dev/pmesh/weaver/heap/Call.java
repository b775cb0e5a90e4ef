package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** A call that may leave woven code. Its effect depends on the class of its receiver. */
final class Call extends Site {
  private static final int MAX_RECENT = 4;

  private final String owner;
  private final String name;
  private final String descriptor;
  private final int opcode;
  private final boolean used;
  private final Callbacks.@Nullable Wrapper wrapper;
  private final boolean takesAFunction;

  /** For {@code computeIfAbsent}: the site of the values that follow from their keys alone. */
  final @Nullable Site derived;

  /**
   * For a thread local, a semaphore or a logger: whether its argument is written out in the code.
   */
  final boolean givesAConstant;

  /** See {@link Effects#stores} and {@link RisingWrite#takesContents}. */
  final boolean stores;

  final boolean takesContents;

  /** A race loses an entry, which is then worked out again. */
  private @Nullable Seen recent;

  private volatile @Nullable ClassValue<Optional<Effect>> others;

  private record Seen(Class<?> type, @Nullable Effect effect, @Nullable Seen next) {}

  /**
   * Makes one.
   *
   * @param holder the field that the receiver was loaded from, if that is known
   */
  Call(
      Position position,
      MethodInsnNode call,
      boolean used,
      @Nullable FieldInsnNode holder,
      boolean givesAConstant) {
    super(position, holder, call.owner);
    this.owner = call.owner;
    this.name = call.name;
    this.descriptor = call.desc;
    this.opcode = call.getOpcode();
    this.used = used;
    this.givesAConstant = givesAConstant;
    this.derived = name.equals("computeIfAbsent") ? new Site(position, holder, owner) : null;
    this.wrapper = Callbacks.wrapperFor(call);
    this.takesAFunction =
        call.desc.contains("Ljava/util/function/") || call.desc.contains("(Ljava/util/Comparator;");
    this.stores = Effects.stores(this);
    this.takesContents = stores && RisingWrite.takesContents(this);
  }

  /** Null if the call needs no barrier. */
  @Nullable Effect effectOn(Class<?> type) {
    int count = 0;
    for (Seen seen = recent; seen != null; seen = seen.next) {
      if (seen.type == type) {
        return seen.effect;
      }
      count++;
    }
    if (count >= MAX_RECENT || !Backing.isNeverUnloaded(type)) {
      return others().get(type).orElse(null);
    }
    Effect effect = Effects.of(this, type);
    recent = new Seen(type, effect, recent);
    return effect;
  }

  private ClassValue<Optional<Effect>> others() {
    ClassValue<Optional<Effect>> known = others;
    if (known == null) {
      known =
          new ClassValue<>() {
            @Override
            protected Optional<Effect> computeValue(Class<?> type) {
              return Optional.ofNullable(Effects.of(Call.this, type));
            }
          };
      others = known;
    }
    return known;
  }

  String owner() {
    return owner;
  }

  String name() {
    return name;
  }

  String descriptor() {
    return descriptor;
  }

  boolean isNamed(Pattern names) {
    return names.matcher(name).matches();
  }

  boolean isStatic() {
    return opcode == INVOKESTATIC;
  }

  boolean isOfSuper() {
    return opcode == INVOKESPECIAL;
  }

  /** False if the type of its result shows that to be another object. */
  boolean mayGiveItsReceiver() {
    return descriptor.endsWith(";") && !descriptor.endsWith(")Ljava/lang/String;");
  }

  boolean hasArguments() {
    return !descriptor.startsWith("()");
  }

  /** Whether the receiver stores what the call's last argument works out. */
  boolean storesItsFunctionsResult() {
    return wrapper != null;
  }

  /** That argument, with a step before it and a step after. */
  Object between(Runnable first, Object function, Runnable last) {
    return requireNonNull(wrapper).wrap(function, new Callbacks.Around(first, last));
  }

  boolean takesAFunction() {
    return takesAFunction;
  }

  /** Whether it has a result that the caller does not drop. */
  boolean isUsed() {
    return used;
  }
}
