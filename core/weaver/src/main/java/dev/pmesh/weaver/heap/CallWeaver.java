package dev.pmesh.weaver.heap;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.V1_7;

import dev.pmesh.weaver.authors.Treatment;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.BasicValue;

/** Puts barriers around one call that may run code with none of its own. */
final class CallWeaver {
  /** A static method with such a name reads or writes a setting of its class. */
  private static final Pattern STATIC_SETTING =
      Pattern.compile("(get|set|put|clear|register)([A-Z].*)?");

  private static final Pattern JDK_SETTING =
      Pattern.compile("[gs]etDefault|(get|set|clear)Property");

  private static final Pattern MOVES_A_CURSOR =
      Pattern.compile("position|limit|order|flip|rewind|mark|reset|clear");

  private static final Pattern SUPPLIER =
      Pattern.compile("(java/util/function|com/google/common/base)/Supplier");

  /** By the type that a call names: the hook that knows the usual classes of its receivers. */
  private static final Map<String, String> FAMILIES =
      Map.ofEntries(
          entry("java/util/List", "ofAList"),
          entry("java/util/ArrayList", "ofAList"),
          entry("java/util/Collection", "ofAList"),
          entry("java/lang/Iterable", "ofAList"),
          entry("java/util/Queue", "ofAQueue"),
          entry("java/util/Deque", "ofAQueue"),
          entry("java/util/ArrayDeque", "ofAQueue"),
          entry("java/util/Map", "ofAMap"),
          entry("java/util/HashMap", "ofAMap"),
          entry("java/util/Set", "ofASet"),
          entry("java/util/HashSet", "ofASet"),
          entry("java/util/Iterator", "ofAnIterator"),
          entry("java/lang/StringBuilder", "ofAText"),
          entry("java/nio/ByteBuffer", "ofABuffer"));

  /** The hooks of the methods to which {@link JdkWeaver} gives a barrier at their end. */
  private static final Map<String, String> SHORTER =
      Map.of(
          "ofAList.size", "beforeCounting",
          "ofAList.iterator", "beforeCounting",
          "ofAList.get", "beforeLookingUp",
          "ofAMap.get", "beforeLookingUp",
          "ofAMap.getOrDefault", "beforeLookingUp",
          "ofAMap.containsKey", "beforeLookingUp",
          "ofASet.contains", "beforeLookingUp");

  private final Body body;
  private final Body.Step step;
  private final Site.Position position;
  private final MethodInsnNode call;
  private final Type[] types;
  private final int[] slots;
  private final int written;

  private CallWeaver(Body body, Body.Step step, Site.Position position, MethodInsnNode call) {
    this.body = body;
    this.step = step;
    this.position = position;
    this.call = call;
    this.types = Type.getArgumentTypes(call.desc);
    this.written = Arguments.written(call.owner, call.name, isStatic(), types);
    this.slots = new int[types.length + 1];
    slots[0] = body.spare();
    for (int i = 0; i < types.length; i++) {
      slots[i + 1] = slots[i] + types[i].getSize();
    }
  }

  /** Call it for each method, before any of its steps has a barrier that uses a spare variable. */
  static void prepare(Body body) {
    if (body.steps.stream()
        .anyMatch(
            step ->
                step.code() instanceof MethodInsnNode call
                    && leavesWovenCode(call, body.loader)
                    && new CallWeaver(body, step, body.position(step), call).lendsAny())) {
      body.allowLoans();
    }
  }

  private boolean lendsAny() {
    return IntStream.range(0, types.length).anyMatch(this::isLent);
  }

  /** Whether the call may write to the argument. */
  private boolean isLent(int index) {
    return (index == written
            || (types[index].getSort() == Type.ARRAY && Arguments.isAFramework(call.owner)))
        && Code.isReference(types[index])
        && !body.isPrivate(argument(index));
  }

  static void weave(Body body, Body.Step step, Site.Position position) {
    NativeCall.weave(body, step, position);
    if (step.code() instanceof MethodInsnNode call && leavesWovenCode(call, body.loader)) {
      new CallWeaver(body, step, position, call).weave();
    } else if (step.code() instanceof InvokeDynamicInsnNode join
        && HeapBarriers.areInCode()
        && join.name.startsWith("makeConcat")) {
      new CallWeaver(
              body,
              step,
              position,
              new MethodInsnNode(INVOKESTATIC, join.bsm.getOwner(), join.name, join.desc))
          .weave();
    }
  }

  private void weave() {
    AbstractInsnNode end = step.code().getNext();
    if (fillsWhatAFunctionGives()) {
      Site site = new Site(position, "a stream's result", position.className());
      body.after(step, Code.of(Code.op(DUP), Code.site(site), Code.hook("filled")));
    }
    InsnList barriers = onArguments();
    if (hasAnEffect(call)
        && !Evictions.asksItsOwnSize(body, step)
        && (isStatic() || needsABarrier(receiver()))) {
      barriers.add(onReceiver());
    }
    if (barriers.size() > 0) {
      for (int i = 0; i < types.length; i++) {
        barriers.insert(new VarInsnNode(types[i].getOpcode(ISTORE), slots[i]));
      }
      barriers.add(Code.loadAll(types, slots[0]));
      body.before(step, barriers);
      for (int i = 0; i <= types.length; i++) {
        if (i == types.length || Code.isReference(types[i])) {
          body.method.instructions.insertBefore(end, Code.forget(slots[i]));
        }
      }
    }
  }

  /** Whether a reference to the method would miss a barrier that the JDK does not make up for. */
  static boolean needsBarriers(MethodInsnNode call, ClassLoader loader) {
    Type[] types = Type.getArgumentTypes(call.desc);
    boolean checksItsCaller =
        call.owner.matches("java/lang/(Class|reflect/(Method|Constructor)|invoke/.*)");
    if (NativeCall.ownerOf(call, loader) != null) {
      return true;
    }
    return !checksItsCaller
        && (hasAnEffect(call)
            || Arrays.stream(types).anyMatch(type -> type.getSort() == Type.ARRAY)
            || Arguments.written(call.owner, call.name, call.getOpcode() == INVOKESTATIC, types)
                >= 0)
        && leavesWovenCode(call, loader);
  }

  private static boolean leavesWovenCode(MethodInsnNode call, ClassLoader loader) {
    return (HeapBarriers.areInCode() || !isOfPlainComputing(call.owner))
        && Outline.find(call.owner, loader, type -> type.methods().contains(call.name + call.desc))
            == null;
  }

  private static boolean isOfPlainComputing(String type) {
    return type.startsWith("java/") || type.startsWith("[");
  }

  /** Whether the call may read or write its receiver, or its class if it has none. */
  private static boolean hasAnEffect(MethodInsnNode call) {
    if (call.getOpcode() == INVOKESTATIC) {
      if (Effects.namesALogger(call.name, call.desc)) {
        return true;
      }
      return call.owner.startsWith("java/")
          ? JDK_SETTING.matcher(call.name).matches()
          : (STATIC_SETTING.matcher(call.name).matches()
                  && Treatment.of(call.owner) == Treatment.OPAQUE)
              || (Effects.GIVES_A_CONTEXT.matcher(call.name).matches()
                  && !call.owner.startsWith("dev/pmesh/"))
              || call.owner.equals("io/micrometer/core/instrument/Metrics");
    }
    return !call.name.equals(Code.CONSTRUCTOR)
        && !call.name.equals("getClass")
        && !call.name.equals("hasNext")
        && (Treatment.of(call.owner) != Treatment.PLUMBING
            || Role.names(call.owner)
            || Keeping.mayConcern(call));
  }

  private boolean needsABarrier(BasicValue receiver) {
    return !body.isPrivate(receiver)
        && !(Origins.isANewView(receiver) && MOVES_A_CURSOR.matcher(call.name).matches())
        && Outline.find(
                call.owner, body.loader, type -> type.supertypes().contains("java/lang/Enum"))
            == null;
  }

  private boolean isStatic() {
    return call.getOpcode() == INVOKESTATIC;
  }

  private BasicValue receiver() {
    return step.operand(types.length);
  }

  private InsnList onArguments() {
    InsnList code = new InsnList();
    InsnList again = new InsnList();
    boolean stamps = false;
    for (int i = 0; i < types.length; i++) {
      if (!call.owner.startsWith("java/") && Arguments.mayHoldArrays(types[i])) {
        code.add(
            Code.of(
                Code.load(slots[i]),
                Code.number(types[i].getDimensions()),
                Code.hook("readArraysIn")));
      }
      if (Arguments.isShown(call.owner, types[i])) {
        code.add(Code.of(Code.load(slots[i]), Code.site(siteOfArgument(i)), Code.hook("show")));
      }
      if (!Code.isReference(types[i]) || body.isPrivate(argument(i))) {
        continue;
      }
      if (i == written) {
        stamps = true;
      } else if (Arguments.isRead(call.owner, types[i])) {
        code.add(read(i));
        if (Arguments.mayChangeMeanwhile(types[i])) {
          again.add(read(i));
        }
        if (isLent(i)) {
          code.add(lend(i, Arguments.isSliced(types, i) ? Loan.IN_PART : Loan.WHOLE));
        }
      } else if (suppliesAStreamsResult(types[i])) {
        code.add(
            Code.of(
                Code.load(slots[i]),
                Code.site(new Site(position, "a stream's result", position.className())),
                Code.hook("collectInto")));
        code.add(replace(i));
      }
      if (mayBeAMemoizer(i)) {
        code.add(
            Code.of(
                Code.load(slots[i]),
                Code.op(DUP),
                LambdaWeaver.referenceToGet(types[i], position),
                Code.hook("supplier")));
        code.add(replace(i));
      }
    }
    if (stamps) {
      code.add(lend(written, Loan.TO_WRITE));
    }
    if (lendsAny()) {
      body.after(step, Body.leave(body.loans()));
    }
    body.after(step, again);
    if (call.name.equals("clone")
        && !isStatic()
        && types.length == 0
        && !call.owner.startsWith("[")) {
      code.add(Code.of(Code.op(DUP), Code.hook("readArgument")));
    }
    return code;
  }

  private InsnList read(int index) {
    String hook = types[index].getSort() == Type.ARRAY ? "readArray" : "readArgument";
    return Code.of(Code.load(slots[index]), Code.hook(hook));
  }

  private InsnList lend(int index, int terms) {
    return Code.of(
        Code.load(slots[index]),
        Code.number(terms),
        Code.site(siteOfArgument(index)),
        Code.load(body.loans()),
        Code.hook("lend"),
        Code.store(body.loans()));
  }

  private Site siteOfArgument(int index) {
    return new Site(
        position, Origins.field(argument(index)), types[index].getClassName().replace('.', '/'));
  }

  private BasicValue argument(int index) {
    return step.operand(types.length - 1 - index);
  }

  /** A memoizer has its barriers at its callers, so code that has none gets a bridge to it. */
  private boolean mayBeAMemoizer(int index) {
    return SUPPLIER.matcher(types[index].getInternalName()).matches()
        && (body.owner.version & 0xFFFF) >= V1_7
        && !(index == types.length - 1
            && step.code().getPrevious() instanceof InvokeDynamicInsnNode);
  }

  /** That may be a shared container, and the stream may raise its zone once it has asked for it. */
  private boolean fillsWhatAFunctionGives() {
    if (call.name.equals("toArray")) {
      return call.owner.startsWith("java/util/")
          && call.desc.startsWith("(Ljava/util/function/IntFunction;");
    }
    if (!call.name.equals("collect") || !call.owner.startsWith("java/util/stream/")) {
      return false;
    }
    MethodInsnNode maker = types.length == 1 ? body.callBefore(step) : call;
    return maker != null && maker.desc.contains("Ljava/util/function/Supplier;");
  }

  private boolean suppliesAStreamsResult(Type type) {
    return call.owner.startsWith("java/util/stream/")
        && !call.name.equals("generate")
        && !call.owner.endsWith("Support")
        && type.getInternalName().equals("java/util/function/Supplier");
  }

  private InsnList replace(int index) {
    return Code.of(
        new TypeInsnNode(CHECKCAST, types[index].getInternalName()), Code.store(slots[index]));
  }

  private InsnList onReceiver() {
    int receiver = slots[types.length];
    int effect = receiver + 1;
    int last = types.length - 1;
    Type result = Type.getReturnType(call.desc);
    boolean used = result.getSize() > 0 && !Code.isIn(step.next(), POP, POP2);
    Call site =
        new Call(
            position, call, used, isStatic() ? null : Origins.field(receiver()), givesAConstant());

    if (call.owner.equals("java/util/Iterator") && call.name.equals("next") && used) {
      body.after(
          step,
          Code.of(Code.op(DUP), Code.load(effect), Code.load(receiver), Code.hook("afterNext")));
      return Code.of(
          Code.op(DUP),
          Code.op(DUP),
          Code.store(receiver),
          Code.site(site),
          Code.hook("beforeNext"),
          Code.store(effect));
    }
    String family = isStatic() ? null : FAMILIES.get(call.owner);
    if (family != null && (Effects.onlyReads(site) || Effects.onlyStores(site))) {
      return onACommonContainer(site, family);
    }
    boolean asks = !isStatic() && !Effects.stores(site);
    InsnList code =
        Code.of(holder(), Code.op(DUP), Code.store(receiver), reference(0), reference(last));
    code.add(
        Code.of(Code.site(site), Code.hook(asks ? "beforeAsking" : "before"), Code.store(effect)));
    if (site.storesItsFunctionsResult() && !isGivenArithmetic()) {
      code.add(
          Code.of(
              Code.load(slots[last]),
              Code.load(effect),
              Code.load(receiver),
              reference(0),
              Code.hook("callback")));
      code.add(replace(last));
    }
    body.after(
        step,
        Code.of(
            Code.op(Code.isReference(result) ? DUP : ACONST_NULL),
            Code.load(effect),
            Code.load(receiver),
            reference(0),
            Code.hook(asks ? "afterAsking" : "afterStoring")));
    return code;
  }

  /** As in {@code merge(key, 1, Integer::sum)}, whose function cannot raise the zone. */
  private boolean isGivenArithmetic() {
    return step.code().getPrevious() instanceof InvokeDynamicInsnNode function
        && call.name.equals("merge")
        && function.bsm.getName().equals("metafactory")
        && function.bsmArgs[1] instanceof Handle target
        && target.getOwner().startsWith("java/")
        && target.getTag() == Opcodes.H_INVOKESTATIC
        && Callees.onlyComputes(requireNonNull(MethodReference.callOf(target)), body.loader);
  }

  /** As {@link #onReceiver}, with a fast path at each end. */
  private InsnList onACommonContainer(Call site, String family) {
    int receiver = slots[types.length];
    int effect = receiver + 1;
    Type result = Type.getReturnType(call.desc);
    boolean reads = Effects.onlyReads(site);
    // A text or a buffer gives itself.
    boolean tells =
        reads || (site.isUsed() && !result.getInternalName().matches(".*(Builder|Buffer)"));
    String shorter = HeapBarriers.IN_CONTAINERS ? SHORTER.get(family + "." + call.name) : null;
    String afterShorter = call.name.equals("iterator") ? "afterIterating" : "afterLookingUp";
    String usual = reads ? "beforeReading" : tells ? "beforeExchanging" : "beforeStoring";
    body.after(
        step,
        Code.of(
            Code.op(Code.isReference(result) ? DUP : ACONST_NULL),
            Code.load(effect),
            Code.load(receiver),
            reference(0),
            Code.hook(shorter != null ? afterShorter : tells ? "afterReading" : "afterStoring")));
    return Code.of(
        Code.op(DUP),
        Code.op(DUP),
        Code.store(receiver),
        Code.hook(family),
        Code.load(receiver),
        reference(0),
        reference(types.length - 1),
        Code.site(site),
        Code.hook(shorter != null ? shorter : usual),
        Code.store(effect));
  }

  /**
   * Whether the only argument of a thread local's or a semaphore's method, or a logger's name, is
   * written out in the code.
   */
  private boolean givesAConstant() {
    boolean ofALogger = Effects.namesALogger(call.name, call.desc);
    if (types.length != 1 || !(ofALogger || call.name.matches("set|release|(tryA|a)cquire\\w*"))) {
      return false;
    }
    int at = body.steps.indexOf(step) - 1;
    if (ofALogger
        && body.steps.get(at).code() instanceof MethodInsnNode name
        && name.owner.equals("java/lang/Class")) {
      return !(call.getPrevious() instanceof FrameNode);
    }
    if (body.steps.get(at).code() instanceof MethodInsnNode box
        && box.name.equals("valueOf")
        && box.desc.matches("\\([ZIJ]\\).*")) {
      at--;
    }
    // Where two ways meet, the step before the value is a jump.
    AbstractInsnNode value = body.steps.get(at).code();
    return at > 0
        && !(body.steps.get(at - 1).code() instanceof JumpInsnNode)
        && (Code.isIn(value, ACONST_NULL, Opcodes.LDC)
            || (value.getOpcode() == Opcodes.GETSTATIC && !ofALogger));
  }

  /** Gives the object whose stamp the call uses. */
  private AbstractInsnNode holder() {
    if (!isStatic()) {
      return Code.op(DUP);
    }
    return call.owner.equals("java/lang/System")
        ? new MethodInsnNode(INVOKESTATIC, call.owner, "getProperties", "()Ljava/util/Properties;")
        : new LdcInsnNode(FieldSite.holderOfStatics(call.owner));
  }

  private AbstractInsnNode reference(int index) {
    return index >= 0 && index < types.length && Code.isReference(types[index])
        ? Code.load(slots[index])
        : Code.op(ACONST_NULL);
  }
}
