package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.NEWARRAY;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Interpreter;

/**
 * Finds where the references in a method come from. One to a new object that no other code has been
 * given needs no barrier: whoever gets it later reads it from a place that has a stamp.
 */
final class Origins extends BasicInterpreter {
  private static final BasicValue SELF = new BasicValue(Type.getType(Origins.class));

  private static final Pattern WALKS = Pattern.compile("iterator|stream|keySet|values|entrySet");
  private static final Pattern GIVES_A_VIEW =
      Pattern.compile(
          "\\(\\)Ljava/util/(Set|Collection);|.*\\)Ljava/util/[\\w/$]*(Stream|[iI]terator)[\\w$]*;");

  private final IdentityHashMap<Object, Origin> made = new IdentityHashMap<>();
  private final List<BasicValue> escaped = new ArrayList<>();
  private final MethodNode method;
  private final ClassLoader loader;

  /** How many calls away the method is from the one that is being woven. */
  private final int depth;

  /** The argument that a caller asks about, and its variable. */
  private final Origin lent = new Origin(Code.op(NOP));

  private int lentSlot = -1;
  private boolean keepsWhatIsLent;

  /** Those that have been followed through a call, and those that other code gets at any point. */
  private final Set<BasicValue> followed = new HashSet<>();

  private final Set<BasicValue> givenAway = new HashSet<>();

  /** Those that were both. They need their stamps, as a library may keep them where none is set. */
  private final Set<BasicValue> notToFollow = new HashSet<>();

  /** Those that a woven method borrows, whose barriers cannot know that they are needless. */
  private final Set<BasicValue> lentOut = new HashSet<>();

  /** A reference from one instruction, or a constructor's {@code this} if there is none. */
  private static final class Origin extends BasicValue {
    final @Nullable AbstractInsnNode source;

    Origin(@Nullable AbstractInsnNode source) {
      super(Type.getType(Origin.class));
      this.source = source;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(this);
    }
  }

  private Origins(MethodNode method, ClassLoader loader, int depth) {
    super(ASM9);
    this.depth = depth;
    this.method = method;
    this.loader = loader;
  }

  /**
   * What is known of a method.
   *
   * @param states before each instruction. One is null where none can be reached
   * @param kept the instructions whose new objects no other code ever has
   */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  record Findings(@Nullable Frame<BasicValue>[] states, Set<Object> kept) {}

  static Findings of(String owner, MethodNode method, ClassLoader loader) throws AnalyzerException {
    Origins origins = new Origins(method, loader, 0);
    while (true) {
      @Nullable Frame<BasicValue>[] states = origins.states(owner);
      origins.followed.retainAll(origins.givenAway);
      if (!origins.notToFollow.addAll(origins.followed)) {
        origins.made.values().removeIf(origins.givenAway::contains);
        origins.made.values().removeIf(origins.notToFollow::contains);
        origins.made.values().removeIf(origins.lentOut::contains);
        return new Findings(states, origins.made.keySet());
      }
    }
  }

  /** Whether only the caller has an argument, or the {@link Callees#RESULT}, after a call. */
  static boolean staysPrivate(
      String owner, MethodNode method, int argument, ClassLoader loader, int depth)
      throws AnalyzerException {
    Origins origins = new Origins(method, loader, depth);
    if (argument != Callees.RESULT) {
      origins.lentSlot =
          ((method.access & ACC_STATIC) == 0 ? 1 : 0)
              + Arrays.stream(Type.getArgumentTypes(method.desc), 0, argument)
                  .mapToInt(Type::getSize)
                  .sum();
    }
    @Nullable Frame<BasicValue>[] states = origins.states(owner);
    for (int i = 0; i < states.length; i++) {
      Frame<BasicValue> state = states[i];
      if (state != null && method.instructions.get(i).getOpcode() == ARETURN) {
        BasicValue result = state.getStack(state.getStackSize() - 1);
        if (argument == Callees.RESULT ? !isNew(result) : result.equals(origins.lent)) {
          return false;
        }
      }
    }
    return !origins.keepsWhatIsLent;
  }

  private @Nullable Frame<BasicValue>[] states(String owner) throws AnalyzerException {
    return new Analyzer<>(this) {
      @Override
      protected Frame<BasicValue> newFrame(int locals, int stack) {
        return new State(locals, stack);
      }

      @Override
      protected Frame<BasicValue> newFrame(Frame<? extends BasicValue> other) {
        return newFrame(other.getLocals(), other.getMaxStackSize()).init(other);
      }
    }.analyze(owner, method);
  }

  static boolean isNew(BasicValue value) {
    return value instanceof Origin origin
        && origin.source != null
        && field(value) == null
        && !isANewView(value);
  }

  /** A buffer that no other code has, over an array that other code may have. */
  static boolean isANewView(BasicValue value) {
    return value instanceof Origin origin
        && origin.source instanceof MethodInsnNode call
        && wraps(call);
  }

  private static boolean wraps(MethodInsnNode call) {
    return isABuffer(call.owner) && call.name.equals("wrap") && call.desc.startsWith("([");
  }

  private static boolean isABuffer(String type) {
    return type.startsWith("java/nio/") && type.endsWith("Buffer");
  }

  /**
   * Whether it is a reference to a method of the JDK's that is only run, as in {@code
   * forEach(list::add)}.
   */
  static boolean isOnlyRun(AbstractInsnNode step) {
    return step instanceof InvokeDynamicInsnNode lambda
        && lambda.bsm.getName().equals("metafactory")
        && Code.next(step) instanceof MethodInsnNode taker
        && taker.owner.startsWith("java/util/")
        && taker.name.equals("forEach")
        && lambda.bsmArgs[1] instanceof Handle target
        && target.getOwner().startsWith("java/")
        && target.getName().matches("add|append|put\\w*");
  }

  /** Null unless the object {@link #isNew}. */
  static @Nullable AbstractInsnNode sourceOf(BasicValue value) {
    return isNew(value) ? ((Origin) value).source : null;
  }

  /** Whether it is the method's {@code this}. */
  static boolean isSelf(BasicValue value) {
    return SELF.equals(value) || isUnderConstruction(value);
  }

  static boolean isUnderConstruction(BasicValue value) {
    return value instanceof Origin origin && origin.source == null;
  }

  /** The field that the reference was loaded from, if it was. */
  static @Nullable FieldInsnNode field(BasicValue value) {
    return value instanceof Origin origin && origin.source instanceof FieldInsnNode field
        ? field
        : null;
  }

  private Origin from(AbstractInsnNode step) {
    return made.computeIfAbsent(step, first -> new Origin(step));
  }

  private void escape(BasicValue value) {
    keepsWhatIsLent |= lent.equals(value);
    if (value instanceof Origin && field(value) == null) {
      escaped.add(value);
      givenAway.add(value);
    }
  }

  private boolean follows(BasicValue value) {
    if (isNew(value)) {
      followed.add(value);
    }
    return !notToFollow.contains(value);
  }

  @Override
  public void returnOperation(AbstractInsnNode step, BasicValue value, BasicValue expected) {
    givenAway.add(value);
  }

  @Override
  public BasicValue newParameterValue(boolean ofAnInstance, int slot, Type type) {
    if (slot == lentSlot) {
      return lent;
    }
    if (slot == 0 && ofAnInstance) {
      return method.name.equals(Code.CONSTRUCTOR) ? new Origin(null) : SELF;
    }
    return newValue(type);
  }

  @Override
  public BasicValue newOperation(AbstractInsnNode step) throws AnalyzerException {
    BasicValue plain = super.newOperation(step);
    return step.getOpcode() == NEW || (step.getOpcode() == GETSTATIC && plain.isReference())
        ? from(step)
        : plain;
  }

  @Override
  public BasicValue unaryOperation(AbstractInsnNode step, BasicValue value)
      throws AnalyzerException {
    BasicValue plain = super.unaryOperation(step, value);
    return switch (step.getOpcode()) {
      case NEWARRAY, ANEWARRAY -> from(step);
      case GETFIELD -> plain.isReference() ? from(step) : plain;
      case CHECKCAST -> value;
      case PUTSTATIC, ATHROW -> {
        escape(value);
        yield plain;
      }
      default -> plain;
    };
  }

  @Override
  public BasicValue binaryOperation(AbstractInsnNode step, BasicValue holder, BasicValue value)
      throws AnalyzerException {
    if (step.getOpcode() == PUTFIELD) {
      escape(value);
    }
    return super.binaryOperation(step, holder, value);
  }

  @Override
  public BasicValue ternaryOperation(
      AbstractInsnNode step, BasicValue array, BasicValue index, BasicValue value)
      throws AnalyzerException {
    escape(value);
    return super.ternaryOperation(step, array, index, value);
  }

  @Override
  public BasicValue naryOperation(AbstractInsnNode step, List<? extends BasicValue> values)
      throws AnalyzerException {
    BasicValue result = super.naryOperation(step, values);
    if (!(step instanceof MethodInsnNode call)) {
      if (!isOnlyRun(step) || !values.stream().allMatch(this::follows)) {
        values.forEach(this::escape);
      }
      return result;
    }
    if (call.owner.equals("java/util/Objects")
        && call.name.equals("requireNonNull")
        && follows(values.get(0))) {
      return values.get(0);
    }
    if (wraps(call)) {
      if (isNew(values.get(0)) && follows(values.get(0))) {
        return values.get(0);
      }
      escape(values.get(0));
      return from(step);
    }
    int first = call.getOpcode() == INVOKESTATIC ? 0 : 1;
    for (int i = first; i < values.size(); i++) {
      if (!isNew(values.get(i))
          || !Callees.borrows(call, i - first, loader, depth)
          || !follows(values.get(i))) {
        escape(values.get(i));
      } else if (!call.owner.startsWith("java/")) {
        lentOut.add(values.get(i));
      }
    }
    if (first > 0 && givesItsOwnContents(call)) {
      return values.get(0);
    }
    if (first > 0 && isWalked(call, values.get(0))) {
      return GIVES_A_VIEW.matcher(call.desc).matches() ? values.get(0) : result;
    }
    if (first > 0 && mayShareItsReceiver(call, values.get(0))) {
      escape(values.get(0));
    }
    return Callees.makes(call, loader, depth) && follows(from(step)) ? from(step) : result;
  }

  /** The result is the receiver or a view of it, so the two count as one object. */
  private static boolean givesItsOwnContents(MethodInsnNode call) {
    return isABuffer(call.owner)
        ? call.desc.endsWith("Buffer;") || call.name.equals("array")
        : call.owner.equals("java/lang/StringBuilder") && call.desc.endsWith("StringBuilder;");
  }

  /** A new collection of the JDK's and its views, iterators and streams count as one object. */
  private boolean isWalked(MethodInsnNode call, BasicValue receiver) {
    return sourceOf(receiver) instanceof TypeInsnNode made
        && Births.isAContainer(made.desc)
        && made.getOpcode() == NEW
        && (call.owner.startsWith("java/util/stream/")
            || (call.owner.startsWith("java/util/") && WALKS.matcher(call.name).matches()))
        && follows(receiver);
  }

  private boolean mayShareItsReceiver(MethodInsnNode call, BasicValue receiver) {
    if (isUnderConstruction(receiver)) {
      return !call.name.equals(Code.CONSTRUCTOR);
    }
    if (call.name.equals(Code.CONSTRUCTOR)) {
      // A collection copies what it is given. Any other object may wrap it.
      return Outline.of(call.owner, loader) != null
          || (!call.owner.matches("java/util/.*(List|Set|Map|Deque|Joiner)")
              && Arrays.stream(Type.getArgumentTypes(call.desc)).anyMatch(Origins::mayBeAView));
    }
    Type result = Type.getReturnType(call.desc);
    return mayBeAView(result)
        && !(call.owner.startsWith("java/util/") && result.getInternalName().equals(Code.OBJECT));
  }

  private static boolean mayBeAView(Type type) {
    return Code.isReference(type) && !type.getInternalName().equals("java/lang/String");
  }

  @Override
  public BasicValue merge(BasicValue one, BasicValue other) {
    if (one.equals(other)) {
      return one;
    }
    if (!one.isReference() || !other.isReference()) {
      return BasicValue.UNINITIALIZED_VALUE;
    }
    escape(one);
    escape(other);
    return BasicValue.REFERENCE_VALUE;
  }

  /** Once a reference has escaped, no copy of it counts as new. */
  private final class State extends Frame<BasicValue> {
    State(int locals, int stack) {
      super(locals, stack);
    }

    @Override
    public void execute(AbstractInsnNode step, Interpreter<BasicValue> interpreter)
        throws AnalyzerException {
      super.execute(step, interpreter);
      forgetEscaped();
    }

    @Override
    public boolean merge(Frame<? extends BasicValue> other, Interpreter<BasicValue> interpreter)
        throws AnalyzerException {
      boolean changed = super.merge(other, interpreter);
      return forgetEscaped() || changed;
    }

    private boolean forgetEscaped() {
      boolean any = false;
      for (int i = 0; !escaped.isEmpty() && i < getLocals(); i++) {
        if (escaped.contains(getLocal(i))) {
          setLocal(i, BasicValue.REFERENCE_VALUE);
          any = true;
        }
      }
      for (int i = 0; !escaped.isEmpty() && i < getStackSize(); i++) {
        if (escaped.contains(getStack(i))) {
          setStack(i, BasicValue.REFERENCE_VALUE);
          any = true;
        }
      }
      escaped.clear();
      return any;
    }
  }
}
