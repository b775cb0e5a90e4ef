package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import java.util.ArrayDeque;
import java.util.LinkedList;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rules that say what a call does to a receiver with no barriers of its own. */
final class Effects {
  /** These store, whatever they return. */
  static final Pattern STORES =
      Pattern.compile(
          "(add|put|set|lazySet|remove|poll|pop|push|offer|append|insert|replace|compute|merge|retain"
              + "|clear|getAnd|compareAnd|weakCompareAnd|increment|decrement|update|accumulate|register"
              + "|write|print|printf|println|delete|store|forcePut|allocateFrom|\\w+ThenReset|with(?=Array|Object))([A-Z].*)?");

  /** A library's static method of such a name gives what it keeps for the present request. */
  static final Pattern GIVES_A_CONTEXT = Pattern.compile("current(Context)?");

  /** These store nothing, also if they return nothing. */
  static final Pattern PASSES_ON =
      Pattern.compile(
          "(get|is|has|contains|peek|find|to|as|forEach|indexOf|equals|hashCode|size|length|charAt|sum"
              + "|\\w+Value|next|tryAdvance|\\w*[iI]terator|stream|keySet|values|entrySet|wait|notify|close|flush"
              + "|fire|send|publish|execute|handle|invoke|run|call|test|validate|verify|check|assert"
              + "|convert|parse|process|render|encode|decode|matches|lock|unlock|acquire|release)([A-Z].*)?"
              + "|apply(?!(Localized)?Pattern$)([A-Z].*)?");

  private static final Pattern BY_KEY =
      Pattern.compile(
          "get|getOrDefault|containsKey|put|putIfAbsent|compute(IfAbsent|IfPresent)?|merge|remove|replace"
              + "|(get|set|clear)Property");

  private static final Pattern BY_MEMBER = Pattern.compile("add|contains|remove");
  private static final Pattern POLLS = Pattern.compile("poll(First|Last)?");
  private static final Pattern COUNTS = Pattern.compile("size|isEmpty");
  private static final Pattern EMPTIES = Pattern.compile("clear|setLength|reset|delete");
  private static final Pattern WRITES_ELSEWHERE = Pattern.compile("writeTo|appendTo");
  private static final Pattern RAW_READS = Pattern.compile("get(?!And).*");

  /** Classes with no state, whose methods only call those of a subclass. */
  private static final Pattern SKELETON =
      Pattern.compile(
          "java\\.lang\\.(Object|Enum|Record|Number)|java\\.io\\.((In|Out)putStream|Reader|Writer)"
              + "|java\\.util\\.Abstract(Map|List|Set|Collection|Queue|SequentialList)");

  private static final Effect ASKS_THE_REQUEST =
      (receiver, first, last) -> {
        Custody.readOwnData();
        return null;
      };

  /** It gives back either the caller's object, which it keeps, or one that it has kept. */
  private record Interning(Call call) implements Effect {
    @Override
    public Effect before(Object interner, @Nullable Object first, @Nullable Object last) {
      return this;
    }

    @Override
    public void after(Object interner, @Nullable Object given, @Nullable Object result) {
      if (result == given) {
        Stamps.writeKey(interner, given, call);
      } else {
        Actor.take(Stamps.ofKey(interner, given));
      }
    }
  }

  /** To poll an empty queue changes nothing, and no other thread may be filling these. */
  private record Polling(Access access) implements Effect {
    @Override
    public @Nullable Effect before(Object queue, @Nullable Object first, @Nullable Object last) {
      Effect effect = ((Queue<?>) queue).isEmpty() ? access.backing().reading : access;
      return effect.before(queue, first, last);
    }
  }

  private Effects() {}

  /** Null if the call needs no barrier. */
  static @Nullable Effect of(Call call, Class<?> receiver) {
    if (call.isStatic() && call.isNamed(GIVES_A_CONTEXT)) {
      return ASKS_THE_REQUEST;
    }
    if (call.isStatic() && namesALogger(call.name(), call.descriptor())) {
      return call.givesAConstant
          ? null
          : (owner, name, last) -> {
            Stamps.write(Stores.LOGGERS, call);
            return null;
          };
    }
    if (call.isStatic() && receiver == String.class) {
      return Role.names(call.owner())
          ? new DirectCall.Marker(call)
          : new Access(
              call,
              Backing.of(Object.class),
              call.isNamed(STORES) ? Access.Write.BEFORE : Access.Write.NEVER,
              false,
              false);
    }
    Class<?> base = baseThatAnswers(call, receiver);
    if (base == null || SKELETON.matcher(base.getName()).matches()) {
      return null;
    }
    if (Role.THREAD_LOCAL.covers(receiver)) {
      return ThreadSlot.effectOf(call);
    }
    if (Role.RAW.covers(receiver)) {
      boolean writes = !call.isNamed(RAW_READS);
      return receiver.getName().contains("$FieldStatic")
          ? new FieldHandles.StaticAccess(call, writes)
          : new ReflectedFields.RawAccess(call, writes);
    }
    if (Role.ADVISED.covers(receiver)) {
      return new DirectCall.Marker(call);
    }
    if (Role.CACHE.covers(receiver)) {
      return CacheUse.effectOf(call, receiver);
    }
    Backing backing = Backing.of(receiver);
    if (backing.isFrozen()) {
      return backing.reading;
    }
    boolean serves = Role.SERVICE.covers(receiver);
    if (serves || backing.isInert() || Role.BUFFER.covers(receiver)) {
      if (Role.REQUEST.covers(receiver)) {
        return call.isUsed() ? ASKS_THE_REQUEST : null;
      }
      return serves ? null : Keeping.effectOf(call, base, backing);
    }
    if (Role.INTERNER.covers(receiver) && call.name().equals("intern")) {
      return new Interning(call);
    }
    if (ConcurrentMap.class.isAssignableFrom(base) && base.getClassLoader() != null) {
      return CacheUse.effectOf(call, receiver);
    }
    if (Segments.givesABuffer(call)) {
      return new Segments.AsBuffer(backing.reading);
    }
    boolean keyed =
        call.descriptor().startsWith("(L")
            && (Map.class.isAssignableFrom(receiver)
                ? call.isNamed(BY_KEY)
                : Set.class.isAssignableFrom(receiver) && call.isNamed(BY_MEMBER));
    Access.Write write = writeOf(call);
    if (write != Access.Write.NEVER || keyed || call.storesItsFunctionsResult()) {
      Access access = new Access(call, backing, write, keyed, call.isNamed(EMPTIES));
      if (call.isNamed(POLLS) && (receiver == LinkedList.class || receiver == ArrayDeque.class)) {
        return new Polling(access);
      }
      Effect whole =
          write == Access.Write.IF_FLUENT || call.isNamed(STORES)
              ? Parts.storing(access, base)
              : access;
      return RisingWrite.mayBe(access, receiver)
          ? new RisingWrite(access, whole, null, null)
          : whole;
    }
    if (Map.class.isAssignableFrom(receiver) && call.isNamed(COUNTS)) {
      return backing.counting;
    }
    return Parsing.isDoneBy(base) ? new Parsing(call, backing, 0) : backing.reading;
  }

  /** Whether a static method leaves its text among the names of all loggers. */
  static boolean namesALogger(String name, String descriptor) {
    return (name.equals("getLogger") || name.equals("getLog"))
        && descriptor.startsWith("(Ljava/lang/String;");
  }

  /** Whether the call would only read one of the JDK's containers. */
  static boolean onlyReads(Call call) {
    return !call.isStatic()
        && writeOf(call) == Access.Write.NEVER
        && !call.storesItsFunctionsResult();
  }

  /** Whether the call would write to one of the JDK's containers, whatever it returned. */
  static boolean stores(Call call) {
    return call.isNamed(STORES) && !call.isNamed(WRITES_ELSEWHERE);
  }

  /** Whether the call would only store what it is given in one of the JDK's containers. */
  static boolean onlyStores(Call call) {
    return writeOf(call) == Access.Write.BEFORE
        && !call.takesAFunction()
        && !RisingWrite.takesContents(call)
        && !call.isNamed(EMPTIES);
  }

  /** The class with no barriers whose code the call runs, or null if it runs woven code. */
  private static @Nullable Class<?> baseThatAnswers(Call call, Class<?> receiver) {
    if (receiver.isHidden()) {
      return null;
    }
    Class<?> type = receiver;
    for (Outline own = Outline.of(type); own != null; own = Outline.of(type)) {
      if (!call.isOfSuper() && own.methods().contains(call.name() + call.descriptor())) {
        return null;
      }
      type = type.getSuperclass();
    }
    return type;
  }

  private static Access.Write writeOf(Call call) {
    if (stores(call)) {
      return call.storesItsFunctionsResult() && !call.name().equals("merge")
          ? Access.Write.BY_CALLBACK
          : Access.Write.BEFORE;
    }
    boolean runsCode = call.takesAFunction() && !call.name().equals("sort");
    if (runsCode || call.isNamed(PASSES_ON) || call.isNamed(WRITES_ELSEWHERE)) {
      return Access.Write.NEVER;
    }
    if (!call.isUsed()) {
      return Access.Write.BEFORE;
    }
    return call.hasArguments() && call.mayGiveItsReceiver()
        ? Access.Write.IF_FLUENT
        : Access.Write.NEVER;
  }
}
