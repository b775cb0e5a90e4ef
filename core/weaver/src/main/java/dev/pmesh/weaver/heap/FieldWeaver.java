package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DASTORE;
import static org.objectweb.asm.Opcodes.DLOAD;
import static org.objectweb.asm.Opcodes.DSUB;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.DUP_X1;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;
import static org.objectweb.asm.Opcodes.SWAP;
import static org.objectweb.asm.Opcodes.V1_7;

import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.BasicValue;

/**
 * Puts barriers around a method's loads and stores of fields and of arrays' elements.
 *
 * @param madeInScopes whether a constructor of the class may have data that its caller has not.
 *     What it stores then needs a stamp in a zone too
 */
record FieldWeaver(Body body, boolean madeInScopes) {
  /** By opcode from {@code IALOAD} or {@code IASTORE} on. The rest are narrower integers. */
  private static final List<Type> ELEMENTS =
      List.of(
          Type.INT_TYPE,
          Type.LONG_TYPE,
          Type.FLOAT_TYPE,
          Type.DOUBLE_TYPE,
          Type.getObjectType(Code.OBJECT));

  /** Whether it is a variable that an anonymous class has captured. */
  static boolean isCaptured(String field) {
    return field.startsWith("val$");
  }

  void weave(Body.Step step) {
    AbstractInsnNode code = step.code();
    if (code instanceof FieldInsnNode field) {
      switch (field.getOpcode()) {
        case GETFIELD -> getField(step, field);
        case PUTFIELD -> body.before(step, beforeAStore(step));
        default -> accessStatic(step, field);
      }
    } else if (code.getOpcode() == ARETURN
        && body.method.desc.contains(")[")
        && !body.isPrivate(step.operand(0))) {
      // The caller may be a framework, whose loads from the array have no barriers.
      body.before(step, Code.of(Code.op(DUP), Code.hook("readInJdk")));
    } else if (Code.isIn(code, IALOAD, SALOAD)
        && !body.isPrivate(step.operand(1))
        && !onlyCounts(code, DUP2)) {
      body.before(step, Code.of(Code.op(SWAP), Code.op(DUP_X1), Code.op(SWAP)));
      InsnList read = Code.tuck(element(code.getOpcode() - IALOAD).getSize());
      read.add(Code.hook("readArray"));
      body.after(step, read);
    } else if (Code.isIn(code, IASTORE, SASTORE)
        && !body.isPrivate(step.operand(2))
        && !fillsANewArray(step)) {
      Type type = element(code.getOpcode() - IASTORE);
      InsnList array = Code.of(Code.op(DUP2), Code.op(POP));
      InsnList barrier = Code.of(Code.number(siteOfAStore(step)), Code.hook("writeArray"));
      body.before(step, write(type, array, barrier));
    }
  }

  int siteOfAStore(Body.Step toAnArray) {
    return body.siteOf(
        toAnArray,
        () -> new Site(body.position(toAnArray), Origins.field(toAnArray.operand(2)), "array"));
  }

  /** Takes the field's object, unless it is static. Gives whether a read would change nothing. */
  InsnList isReadable(FieldInsnNode field) {
    AbstractInsnNode name =
        Code.number((isCaptured(field.name) ? FieldSite.CONSTRUCTED : field.name).hashCode());
    if (field.getOpcode() == GETSTATIC) {
      var holder = new LdcInsnNode(FieldSite.holderOfStatics(body.owner.name));
      return Code.of(holder, name, Code.hook("isUnstamped"));
    }
    if (isOwn(field, 0)) {
      boolean shadowed = ShadowWeaver.isIn(body.owner);
      return Code.of(
          name, shadowed ? ShadowWeaver.callTheTest(body.owner) : Code.hook("isUnstamped"));
    }
    if (mayHaveAShadow(field)) {
      return Code.of(name, ShadowWeaver.linkTheTest(field));
    }
    HeapBarriers.watch(field.name);
    return Code.of(name, Code.hook("isUnstampedName"));
  }

  /** For a class whose objects are used by code that has not read them from a stamped place. */
  void stampTheNewObject() {
    for (Body.Step step : body.steps) {
      if (Code.isReturn(step.code())) {
        Site site = new FieldSite(body.position(step), body.owner.name, FieldSite.CONSTRUCTED);
        body.before(
            step,
            Code.of(Code.load(0), Code.op(ACONST_NULL), Code.site(site), Code.hook("writeField")));
      }
    }
  }

  static Type element(int offset) {
    return offset < ELEMENTS.size() ? ELEMENTS.get(offset) : Type.INT_TYPE;
  }

  private static boolean fillsANewArray(Body.Step step) {
    return Origins.isNew(step.operand(2))
        && step.state().getStackSize() > 3
        && step.operand(3).equals(step.operand(2));
  }

  private void getField(Body.Step step, FieldInsnNode field) {
    boolean captured = isCaptured(field.name);
    if (isPrivate(step.operand(0)) || isAScope(field) || onlyCounts(field, DUP)) {
      return;
    }
    InsnList read = Code.tuck(Type.getType(field.desc).getSize());
    AbstractInsnNode name = Code.number((captured ? FieldSite.CONSTRUCTED : field.name).hashCode());
    boolean isFinal = isFinal(field);
    if (isOwn(field, 0) && !ShadowWeaver.isIn(body.owner)) {
      read.add(Code.of(name, Code.hook(isFinal ? "readFinalField" : "readField")));
    } else if (isOwn(field, 0) || mayHaveAShadow(field)) {
      if (!isFinal) {
        read.add(Code.hook("order"));
      }
      read.add(name);
      read.add(isOwn(field, 0) ? ShadowWeaver.callTheReader(body.owner) : ShadowWeaver.link(field));
    } else {
      if (!Code.isAtLeast(body.owner, V1_7)) {
        HeapBarriers.watch(field.name);
      }
      read.add(Code.of(name, Code.hook("readField")));
    }
    body.before(step, Code.of(Code.op(DUP)));
    body.after(step, read);
  }

  /** The barrier for a store to an object's field. It leaves the stack as it finds it. */
  InsnList beforeAStore(Body.Step step) {
    FieldInsnNode field = (FieldInsnNode) step.code();
    boolean ofThis = Origins.isUnderConstruction(step.operand(1));
    if ((ofThis ? step.early() : body.isPrivate(step.operand(1)))
        || isAScope(field)
        || keepsAHashCode(field)) {
      return new InsnList();
    }
    Site site = new FieldSite(body.position(step), field.owner, field.name);
    Type type = Type.getType(field.desc);
    InsnList holder = Code.of(Code.op(DUP));
    if ((ofThis || isOwn(field, ACC_FINAL)) && !madeInScopes) {
      return write(type, holder, site, "writeNewField");
    }
    if (isOwn(field, 0) && !ShadowWeaver.isIn(body.owner)) {
      return write(type, holder, site, "writeField");
    }
    if (isOwn(field, 0) && Origins.isSelf(step.operand(1))) {
      return write(type, holder, withName(site, ShadowWeaver.callTheWriter(body.owner)));
    }
    return mayHaveAShadow(field)
        ? write(type, holder, withName(site, ShadowWeaver.link(field)))
        : write(type, holder, site, "writeField");
  }

  private static InsnList withName(Site site, AbstractInsnNode barrier) {
    return Code.of(Code.number(site.part), Code.site(site), barrier);
  }

  /** Whether the barrier can be linked, and the field is not plainly of a class with no shadow. */
  private boolean mayHaveAShadow(FieldInsnNode field) {
    return Code.isAtLeast(body.owner, V1_7) && !field.owner.startsWith("java/");
  }

  private boolean isFinal(FieldInsnNode field) {
    Outline declaring =
        Outline.find(field.owner, body.loader, type -> type.fields().contains(field.name));
    return declaring != null && declaring.finals().contains(field.name);
  }

  /** A hash code that is kept for later tells nothing that the other fields do not. */
  private boolean keepsAHashCode(FieldInsnNode field) {
    return (body.method.name + body.method.desc).equals("hashCode()I")
        && field.desc.matches("[IZ]|Ljava/lang/Integer;");
  }

  private boolean isPrivate(BasicValue holder) {
    return body.isPrivate(holder) && !(madeInScopes && Origins.isUnderConstruction(holder));
  }

  /** A scope is no data. */
  private boolean isAScope(FieldInsnNode field) {
    return isOwn(field, ACC_FINAL) && field.desc.endsWith(VariableWeaver.SCOPE + ";");
  }

  private void accessStatic(Body.Step step, FieldInsnNode field) {
    Outline declaring =
        Outline.find(field.owner, body.loader, type -> type.fields().contains(field.name));
    if (declaring == null) {
      return;
    }
    LdcInsnNode holder = new LdcInsnNode(FieldSite.holderOfStatics(declaring.name()));
    if (field.getOpcode() == PUTSTATIC) {
      Site site = new FieldSite(body.position(step), declaring.name(), field.name);
      body.before(step, write(Type.getType(field.desc), Code.of(holder), site, "writeField"));
    } else if (!onlyCounts(field, -1)) {
      String hook = declaring.finals().contains(field.name) ? "readFinalField" : "readField";
      body.after(step, Code.of(holder, Code.number(field.name.hashCode()), Code.hook(hook)));
    }
  }

  private InsnList write(Type type, InsnList holder, Site site, String hook) {
    return write(type, holder, Code.of(Code.site(site), Code.hook(hook)));
  }

  private InsnList write(Type type, InsnList holder, InsnList barrier) {
    int spare = body.spare();
    InsnList code = Code.of(new VarInsnNode(type.getOpcode(ISTORE), spare));
    code.add(holder);
    code.add(Code.isReference(type) ? Code.load(spare) : Code.op(ACONST_NULL));
    code.add(barrier);
    code.add(new VarInsnNode(type.getOpcode(ILOAD), spare));
    if (Code.isReference(type)) {
      code.add(Code.forget(spare));
    }
    return code;
  }

  private boolean isOwn(FieldInsnNode field, int modifiers) {
    return field.owner.equals(body.owner.name)
        && body.owner.fields.stream()
            .anyMatch(own -> own.name.equals(field.name) && (own.access & modifiers) == modifiers);
  }

  /**
   * Whether the load is that of {@code n++} or {@code n += x}, whose result is only stored back.
   *
   * @param copy the instruction that copies the place for the store, or -1 if it takes none
   */
  private static boolean onlyCounts(AbstractInsnNode load, int copy) {
    AbstractInsnNode amount = Code.next(load);
    AbstractInsnNode sum = Code.next(amount);
    AbstractInsnNode store = Code.next(sum);
    boolean samePlace =
        load instanceof FieldInsnNode from
            ? store instanceof FieldInsnNode to
                && to.getOpcode() == from.getOpcode() + 1
                && to.owner.equals(from.owner)
                && to.name.equals(from.name)
            : Code.isIn(store, IASTORE, DASTORE);
    return samePlace
        && (copy < 0 || Code.isIn(Code.previous(load), copy, copy))
        && Code.isIn(amount, ICONST_0, DLOAD)
        && Code.isIn(sum, IADD, DSUB);
  }
}
